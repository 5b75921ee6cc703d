# The first mends after 0.5.0: checks and costs

All testers were models that had written none of the code. Each read the code behind a promise, and showed its finds on the real commands.

| testers | tried | finds |
|---|---|---|
| Three, on 0.5.0 | Starts by ssh and hung disks; rigs, FMI 3 and stepping; backups, `gather` and told faults | 22 |
| Four, on the mends | Resumes; the ledger; sites and tables; users' files | 31 |
| Two, on the mends of those finds | Hosts; users' files and sites | 9 |

Many of the later finds were bugs of the mends themselves, among them a false `held` from `stop` beside a lost helper, a false `broken` for any genset with dynamics, and hosts that locked each other out after a restore. Nobody has attacked the mends of the last nine. One tester recorded 626 injections in 24 runs of 0.5.0 under faults, and checked them against the folders. That was not repeated on the mends.

Three designs drew a new hole at each look, because they guess: lists of words for a table's columns, times of access for who has read a user's file, and file times for whether a disk is a backup. Designs that record a fact in the ledger drew fewer.

## What the mends cost

0.5.0 and 7ffadbd6 in turn, three times each, compiled, on 32 cores of an AMD EPYC. The fleet has 500 controllers, with a liar on each island and 5% loss. Live runs had 1,500 rounds, and time waited.

| | 0.5.0 | now |
|---|---|---|
| µs of CPU for a controller's round, live | 93, 100, 88 | 97, 95, 95 |
| The same with `--resume` | 94, 101, 87 | 106, 100, 98 |
| MB in a `--store` | 13.4, 13.3, 13.3 | 21.9, 21.9, 21.9 |
| Seconds for 900 virtual rounds on 4 workers | 3.6, 4.0, 3.5 | 3.9, 3.7, 3.7 |
| Seconds for 16 hosts and 15 s of the grid | 20, 20, 19 | 20, 20, 20 |
| Rounds to isolation: median; worst p99 | 1; 5 | 1; 5 |

The log of a run that can go on is 64% larger, as it has the plant's exact inputs and checkpoints. Its CPU is about 6% higher by the medians, which is inside the spread. The source grew from 92,187 lines to over 95,000: older folders still need most of the rules that the new designs replace.

## What was not run

- The ledger's simulation ran about 3,500 seeds, most of them before its last changes, and not 100,000.
- 45 live runs were killed or given notice several times, and not 100. All had a verdict equal to `verify`'s, and replayed identically. They too came before the last changes.
- The campaign of faulty policies has 40 sites, with no splits or liars.
- Nothing ran on more than one real machine, and no resume in strict time ran on a crowded one.
- Most testers' scripts ran once, on uncompiled code, when their mend was made. Several new tests of users' code and of the hosts were never seen to fail without their mend. There the script is the evidence.

Four scripts ask for what a mend has replaced, and were read and not adapted: one demands lost rounds before a replay, one a refusal where the resume now repairs the store, one a second edit after the run has already ended with 3, and one gives up before `--wait` has passed.
