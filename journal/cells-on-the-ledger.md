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

## Ctrl-C on every host at once

`srun` and `--timeout` signal all hosts. Had the others left at once, as one does that is signalled alone, host 0 would have lost the majority that its stop needs. So they wait 1.5 s for a stop, and stay if one comes.

## What went wrong

- After a failure on another host, a cell could see the stop in the ledger before its clock had been given the new end. It then waited for a last round that was 50,000 rounds away. The first test of a policy that raises found that.
- I kept the old rule that a host which leaves first finishes any round that a plant has begun. It was needless: such a row is void now, and the round is run again.
- A cell that takes over needs room for its islands' whole past, as its judge reads that. My first check of the disk counted only the rounds to come.
