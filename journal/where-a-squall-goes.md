# Where the squall's time goes, on one host

This is the account of 1,000 attacked controllers in strict time at `0efbfb83`, the first since runs moved to the ledger. [The ring](a-ring-of-turns.md) and [the start](start-of-a-large-fleet.md#one-host-of-1000) follow from it.

## A round

One run of 900 rounds on 14 cores of an otherwise idle EPYC of family 25, under `perf record -e cpu-clock -F 1999 -g`. Samples were cut by round, and laid to a part by process, library and kernel stack.
`perf` itself adds about a tenth. Figures are µs for each round that was due, and 14 cores have 140.

| part | rounds 0 to 20 | at rest | the attack's first 20 | its first 100 | the limit at rest |
|---|---|---|---|---|---|
| kernel: send | 21.6 | 25.5 | 16.6 | 23.3 | 32 for these two |
| kernel: receive | 7.7 | 8.4 | 5.7 | 8.1 | |
| kernel: timer, switch, entry, page faults | 16.0 | 13.1 | **22.8** | 14.5 | 11 |
| the return from the sleep, and the prefetch | 11.8 | 13.3 | 6.1 | 10.9 | 17 for all cold memory |
| compiled Python | 33.5 | 29.3 | 30.0 | 32.2 | 6 with the next row |
| the interpreter's and the C library | 17.0 | 8.3 | **22.9** | 15.8 | |
| signatures and tags | **20.7** | 9.6 | **22.8** | 16.0 | 5 |
| commits | 2.4 | 3.8 | 8.8 | 4.6 | |
| plants | 1.9 | 2.7 | 1.3 | 2.2 | |
| launcher and fork servers, with the log and the tape | 1.1 | 3.6 | 2.1 | 3.2 | |
| monitor; judge | 0.3; 0.2 | 0.2; 0.1 | 0.4; 0 | 0.3; 0.8 | |
| other programs | 2.9 | 0.1 | 0.1 | 0 | |
| **busy** | 137 | 118 | 140 | 132 | 71 |
| idle | 3 | 22 | 0 | 8 | |

The first three limits are of C processes that only do those things, in another sitting: 11 µs to sleep and wake, 43 with five datagrams each way, and 59 if each also touches 720 lines on 90 pages. The last two are the warm costs on the virtual engine.

At the peak the cores are full, and many rounds are missed: 18% of the attack's first 50. So that column shows shares, and not what a round asks for.
**There the kernel's scheduling takes 23 µs, although fewer controllers wake.** Late ones change cores, yield, and then sleep as well. That was the part to go for.

## What is not worth it

| lead | finding |
|---|---|
| The judge during a peak | It has nothing then, as it runs only on idle cores. |
| The launcher | It has 3% at rest, and 1.5% at the peak. In a profile at 200 controllers, packing a segment's columns had a third of that, and nothing else over a tenth. |
| The fork servers' looks | Each of four took 0.3% of a core, with 50 controllers. |
| Unix sockets within a host | 0.86 and 0.87 of the C floor. But Linux queues only 10 datagrams for one by default, which a single skipped round would overflow. |
| One GSO send; one multicast | 0.79 and 0.84; 0.69 and 0.76 of the C floor, or 8 and 12 µs. Why an earlier trial in the product lost that was not traced. A controller that sends in few rounds has little left to gain. |
| Shorter datagrams | 100 bytes cost as much as 480. |
| A heap at another offset in each controller's huge page, lest all share the same sets of the cache | 124 and 116 µs against 125 and 128, and 127 and 112 with no huge page at all. That is noise. |

## The start and the end

One run on 16 cores with its report, by samples of the launcher's stacks.

| until round 0 | s | after the last round | s |
|---|---|---|---|
| imports, the scenario and the ledger | 0.9 | the workers' end | 0.5 |
| sites and keys | 0.3 | judging, and the verdict's entry | 1.0 |
| the configs | 0.5 | tables | 1.5 |
| the fork server's imports and the forks, beside the key tables | 1.3 | the manifest, moving in and removing the log, mostly for 1,000 stores' folders | 1.4 |
| the warm-up's rounds, with the pauses before them | 0.7 | the report | 1.0 |
| the drill, and joining each heap's pages | 1.7 | | |
| all | 5.4 | all | 5.4 |

## The commands

Seconds on 32 cores, from one pass each. `a3b90305` ran in turn, and is in brackets. The first table is `python -m bench folders` at `ac8a5d51`: 500 rounds, which take 5 s live. A resume has the last second to run.

| of a live run | 16 controllers | 160 |
|---|---|---|
| `run` | 7.1 (6.9) | 8.1 (7.7) |
| `run --store` | 7.2 | 8.0 |
| `run --resume` | 3.0 | 3.9 |
| `replay`; with `--trace` | 1.9; 1.9 | 5.2; 4.6 |
| `verify` | **0.53** (0.41) | **0.79** (0.71) |
| `report` | 0.81 (0.77) | **1.42** (1.15) |
| `gather` | **0.81** (0.65) | **1.39** (1.19) |

Bold ones are over 10% slower. For `verify` and `gather` that is 0.1 to 0.2 s at either size, which suggests imports. It was not traced or mended.

With 1,600 virtual controllers and 1,000 rounds, at `024de4b9` on a busy machine: `check` 5.3 (6.0), `run` 5.8 (7.0), `verify` 1.7 (2.1), `report` 3.1 (4.2), `export` 5.7 (6.2), `compare` 10.1 (10.4), `screen` 16.5 (17.5), `explain` 1.3 (1.5) and `gather` **5.6** (4.4).
The API's calls, stepping and the searches have no figures: I had given that section too little time.

## The launcher, once links rested

A later profile had the launcher at 6.3 of a calm round's 82 µs, twice its share above. About half of that matched the receipts of datagrams within the host: a round in which a link rests looks like a loss at first, and each was searched nine rounds back.
Those are now sorted out first. The gain was not timed apart, as [the measure of losses](loss-within-a-host.md) was rewritten right after.
