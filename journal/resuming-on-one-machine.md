# Resuming on one machine

People run long soaks under schedulers that take the machine away. A run could not go on after that, and SIGTERM ended it for good.

This is the first form. A resume is now [a takeover on the ledger](cells-on-the-ledger.md), and only the way of taking notice is as described here.

## It is a rejoin whose time has stood still

A host of a cluster could already come back on its disk: it resumes its plants from their rows, and its controllers read their stores. It then skipped to the wall clock's round.
`--resume` uses all of that, with two changes. The first round is the first of which no row or store tells, and round 0 is dated anew, as if no time had passed. The lag that the run had is kept, so a slow run cannot pass for real time.
No one date then fits all its rounds, so its `started_unix` is null, and outside faults must be given in rounds.

It does not use [the ledger](the-ledger.md) yet. The judge, the live page and `gather` read log files, so a store beside those would have been a second copy that decides nothing. Thinning cannot work on it either. The folder's lock does for one machine what fencing does for many.
This is the first step of [the switch](switching-to-the-ledger.md). `resume.json` stands in for the entries `Start` and `Verdict`, and for a stop.

## Notice

A scheduler signals every process of a job, and a controller that died at once would lack its last rounds.

| option | outcome |
|---|---|
| Each kind of worker ignores the signals. | It needs a flag in the fork server, the judge and each helper, and leaves a moment after each start in which the signal kills. |
| **The launcher blocks them, and looks whether one is pending.** | Chosen. Every child inherits that, a user's program too. `--timeout` raised SIGTERM, and now raises SIGINT under this flag. |

My first form passed over any failure that came after the notice, for the sake of programs that unblock SIGTERM and exit. That could hide a policy's exception in the last rounds, so such a run now fails.
It also lost one round of the controllers in one resume of three: a plant steps ahead of them, and had begun a round that the new end took from them.

## Measured

Each run was signalled at random moments, as a whole process group, on 4 busy cores of an AMD EPYC. Each verdict matched `verify`'s, and each replay was identical.

| scenario | signal | resumes | rounds of each `restart` | status |
|---|---|---|---|---|
| `harbour` | SIGTERM | 5 | 1 | 0 |
| `harbour` | SIGKILL | 5 | 2 or 3 | 0 |
| `four-bus` on `examples/batteries.py` | SIGTERM | 3 | 1 | 0 |
| the same | SIGKILL | 3 | 2, 2 and 16 | 0 |
| `split` | SIGKILL | 4 | 2 to 4 | 0 |
| `cascade` | SIGTERM | 4 | 1 | 0 |
| `overload` with `average` | SIGTERM | 3 | 1 | 1, as it should be |
| `four-bus` in strict time | SIGUSR1 | 3 | 1 | 0 |
| `four-bus` with `--disk-budget` | SIGTERM | 3 | 1 | 0 |
| `examples/firmware/gate.toml` | SIGTERM | 3 | 1 | 0 |

A `restart` of one round is the least that the table of faults can hold, and no row is missing in it. These runs left within 0.7 s of the signal, and were running again 1.3 to 2.6 s after the command.

## Open

- An event that falls into the rounds that a kill took does not run late. The run is inconclusive, and an isolation that only the stores have is no false one.
- A start reads every frame of the log once, so the time to resume grows with the run.
- A resumed run's logs stay beside its tables, as after any restart of a host.
