# The launcher on the ledger: cells

A host used to run one group of processes, with one clock and one first round, from the roll call to the end. On [the ledger](the-ledger.md) it can be given islands at any time, each in a round of its own, and be asked to give them up.

## What begins together shares a clock

| option | outcome |
|---|---|
| One group for the host, into which islands are added | Lost unbuilt. The shared memory, the fork server's plan and the holds are all sized at the start, and every worker reads one first round. |
| One group for each island | Lost unbuilt. A host of 30 small islands would have 30 fork servers, plants and monitors, where one plant process serves 64 controllers now. |
| **One group for the islands that go on from the same round: a cell** | Chosen. A run without failures has one cell on each host, as before. A takeover adds one. The workers' code did not change. |

A cell ends as a whole. If one of its islands is to move to a host that came late, the others are placed again too, and their controllers restart. That is rare, and costs no round.

Each cell has a thread that runs straight through: restore, start, supervise, end. A start takes seconds, and must not hold up the log of the cells that run. The thread also has to outlast the fork server, which dies with the thread that made it.

There is no roll call of the fleet any more, and no common round 0. Each cell is dated when it begins, and measures its own lag.

## One segment for a host

If each cell cut its own segments, a survivor with seven cells would publish 28 a second, one after the other. A bucket that takes 40 ms for each could not keep up.
So a cell's piece waits until each running cell has one, or until its own cell has the next. That needs no timer, and a lone cell never waits.

## The checkpoint comes before the date

No round may run before the epoch's checkpoint is synced. If the clock were set first, a slow sync would cost strict time its first rounds. So the first frame has no date, and the second repeats the start with one.

## Whose failure it is

| failure | outcome |
|---|---|
| A disk's error, a plant or monitor that is killed or stands still, a fork server that ends | The host's. It logs the rounds before the failure, and leaves. |
| An exception, any other signal, a user's plant or policy that hangs | The run's. It would happen on the next host too. |

The worker that fails says which it is, by the class of its error. On one machine without `--resume`, both end the run, since nobody could go on.
SIGKILL counts as the machine's even for a user's plant, which may have used up the memory. That can take the hosts one after the other, but gives no wrong verdict.

## An island that a host cannot take

A survivor without the memory or disk for more islands used to leave with its own, and so did the next. One whose checkpoint the store had lost ended each host in turn with status 2.

| case | choice | why not the other |
|---|---|---|
| No room | It enters `Decline`, and is passed over until it has given up an island. One that runs nothing else still leaves with the error. | If it only waited for room, an open-ended run would never use a host that has some. |
| A lost checkpoint | It enters `Abandon`, and the verdict does not wait for that island. | An earlier checkpoint is of no use, since the rounds after it count and cannot run twice. |

## Ctrl-C on every host at once

`srun` and `--timeout` signal all hosts. Had the others left at once, as one does that is signalled alone, host 0 would have lost the majority that its stop needs. So they wait 1.5 s for a stop, and stay if one comes.

## Measured

All of this was on 4 cores of a machine that other work kept busy.

**Ten resumes.** 160 controllers ran 40,000 rounds, and each of the ten islands was attacked once. The whole process group got SIGTERM and SIGKILL in turn, every 35 s or so. The verdict was `held`, and matched `verify`'s.

| | range | over the ten |
|---|---|---|
| From the command to `started` | 2.7 to 3.3 s | No trend. The first start took 3.3 s. |
| From SIGTERM to the exit | 0.7 to 0.9 s | No round was skipped. |
| The gap after SIGKILL | 5 to 23 rounds | |
| The launcher's memory | 112 to 117 MiB | No trend. |
| The judge's memory | 111 to 127 MiB | It grew at nearly every resume. The earlier outlines explain 2.5 MiB of that, and the rest is not known. |

**Ten resumes under a budget of disk.** `experiments/resumes.py --minutes 10` ran 192 controllers for 60,000 rounds, once before and once after a mend, at a load average of 150 to 850 on 32 cores. The first run was ended after eight starts. The second was `held`, and `verify` agreed. Its gaps after SIGKILL were 14 to 71 rounds.

| in each start of 6,000 rounds | before | after |
|---|---|---|
| The judge's CPU, s | 9, 15, 18, 33, 35, 32, 32, 34 | 8, 15, 15, 15, 15, 14, 16, 15, 17, 17 |
| Its most memory, MiB | 180, 191, 221, 228, 245, 258, 238, 229 | 193, 199, 220, 215, 234, 229, 219, 194, 202, 229 |
| The launcher's, MiB | 173 to 190 | 177 to 198 |
| Its CPU until `started`, s | 2.1 to 3.6 | 2.5 to 4.5, with no trend |

Thinning had taken the rows that every checkpoint needs, so each resume judged the run from round 0. An order to thin now comes with a new checkpoint, and spares its rows.
Each new judge also thinned all old files again. That was mended after these runs: on a copy of the log at round 56,000, a cold judge then took 4.6 s of CPU, and not 9.3 s.
I had taken the judge's memory for a leak. Reading the old outlines costs 4 MiB at round 20,000 and 9 MiB at 56,000. That part does grow with the run. The largest part is the rows that it has to catch up on: cold judges peaked at 162 and 178 MiB about 400 rounds behind, and at 218 MiB 944 rounds behind.

**Signals at any moment.** 68 random runs on one to three hosts, over a folder and the hosts' disks, each got 3 to 7 SIGTERMs or SIGKILLs, on one host or on all. They came 1.2 to 4.5 s apart, so many fell into a start. Every run was `held`, matched `verify`, and had no round twice. Four had a blemish:

- In two, a host came back after the run had ended without it, and exited with 3.
- In two, SIGTERM came while Python was still importing, before the launcher takes notice. One printed a traceback as it left. The other lost the signal in a callback of the import system, and ran on to its verdict. Taking notice from the command's start would mend that, but would leave a long rehearsal deaf to SIGTERM, so I left it.

**A short run takes as long as before.** With 12 controllers and 20 rounds, two runs each took 3.4 and 3.5 s, against 3.5 and 3.5 s for the old protocol uncompiled. On two hosts it was 5.2 and 5.4 s, against 5.4 and 5.5 s.

**The launcher costs more.** Beside 12 controllers, the old one took 0.03 of a core, and the first new one 0.113. It asked the event loop for its duties 70 times a second, and each call wakes two threads. Asking only when the ledger has grown, and looking 20 times a second instead of 50, left 0.075. I did not time the two changes apart.

## What went wrong

- After a failure on another host, a cell could see the stop in the ledger before its clock had been given the new end. It then waited for a last round that was 50,000 rounds away. The first test of a policy that raises found that.
- I kept the old rule that a host which leaves first finishes any round that a plant has begun. It was needless: such a row is void now, and the round is run again.
- Cells checked the host's seat for errors themselves. That check also restarts dead ssh parts, so two threads could have started the same one. Only the launcher's thread makes it now.
- A test ended an open-ended run on three hosts with SIGTERM, which now only makes host 0 leave. The two hosts that it had started ran on as a majority, long after the test had passed.
- The new transport did not bind its connections to the host's address. On loopback they all came from 127.0.0.1, so a firewall between two hosts cut only their datagrams. A model that tested from outside noticed that after 265 runs.
- With `--spread`, a host that left and came back stayed a spare for good, since a late host only relieved the overloaded. It now joins a crew that is short.
- A cell that takes over needs room for its islands' whole past, as its judge reads that. My first check of the disk counted only the rounds to come.
