# `stealth` rehearses the run

## The problem

`stealth` is meant to tell the worst lie that a detector lets pass. If it tells a grosser one, the detector seems to catch it, and its author learns nothing of the smaller lie that would have passed.

It found its limit on copies of the policy, in an imagined grid at rest, within the liar's own node. Six entries under [bugs/](bugs/README.md) each added to that grid what some detector had missed: a sample, fields, a board, noise, quotes, usable neighbors, estimates that follow. These were still open:

- The copies got no call of `report` or `steer`, and judged one neighbor.
- Lines, the board and the past had a spread of exactly 0, by which detectors divide.
- Fixed limits on the estimates were never met.
- A program could not be copied at all.
- After a restart or an injection the trials had to fit into a second, so they were too short for a detector that counts its calls, and too long for one that takes 160 µs.

Each imagined grid differs from the real one somewhere, so more clauses could not end that.

## The options

Only the last was built.

| option | why not |
|---|---|
| Show the copies the real inputs of the liar's own node | It is still another link, seen from the other end. A copy cannot be wound back after an objection, and cannot see a warm-up that ends in the middle of the lie. |
| Try each lie at the receiver, on a deep copy of its policy | A policy may hold a model, a thread or a file. And the greatest lie of each round is too great for a test that adds up. |
| Fork a rehearsal at the lie's first round | It saves about two thirds of the rounds, but loses a detector's threads. |
| **Run the island on the virtual engine before the run, with smaller and smaller lies** | |

A rehearsal has the real controllers, plant, loads, weather and programs, so there is nothing to imagine. On the virtual engine its last trial *is* the run, up to 10,000 rounds on each side of the lie's start.

The sizes go into the event's options. So a node tries nothing, a restart costs nothing, all hosts and a replay have the same sizes, and the user can read them. `inject` asks the run for its events, code and round, and rehearses before it sends the event. My first form read those from the folder, which a guest does not have: its lie went unrehearsed, and was caught.
They are always found anew, since a folder's scenario may be run again under another policy.

## The search

A lie has four sizes: two estimates and two readings. If the gross lie is noticed, each is bisected alone among 32 steps of 0.8, and taken one step lower as a margin for a live run's timing. Then all are bisected together.
That is at most 32 trials, and one that is noticed stops there. They run over 400 rounds around the lie's start, in which the controllers start afresh. One long trial then checks the result, and the search is repeated on the long span only if that fails.

An alarm counts only if it comes sooner than without the lie, as a detector may raise false ones.

## What it gains

Ten fresh seeds for each detector, on 5 to 7 nodes with 5% loss, with drawn variants and directions. I wrote the last three to meet the open cases. The lie is the median error of the share estimate, in the runs in which it went unnoticed.

| detector | unnoticed, before | now | lie, before | now |
|---|---|---|---|---|
| `threshold` | 10 | 10 | 0.080 | 0.113 |
| `screening` | 8 | 10 | 0.011 | **0.006** |
| `observer` | 10 | 10 | 0.052 | 0.114 |
| `trust` | 10 | 10 | 0.040 | 0.056 |
| `examples/cusum.py` | 10 | 10 | 0.015 | 0.025 |
| one that keeps its reference in `steer` | all ended with 3 | 10 | | 0.020 |
| one with a fixed band | 1 | 10 | 0.236 | 0.028 |
| one that divides by a spread over time | all ended with 3 | 10 | | 0.010 |

On a crowded machine, a run of 560 rounds took 2 to 35 s, where it had taken 1 to 6.

## What it costs

- The attacker now knows the loads and the weather, which [the threat model](../docs/threat-model.md) does not grant. For finding the worst that a detector accepts, a stronger attacker is the safe side.
- A run with a detector starts later, and a user's code runs more often.
- Alike events share one size. The former scout shrank a lie only as a stricter limit came near.
- `ambush` no longer bursts beyond a detector's tolerance.

Against a policy with no `judge`, such as `screened`, nothing is rehearsed, and the lies are as before. The imagined grid is at commit 769293bb.

## A detector that grows stricter later

A rehearsal ends 10,000 rounds into a lie, or 400 into an injected one. A detector that tightens after that catches the lie, and seemed to have caught `stealth`.
Rehearsing to the end would delay a day's run by hours, and cannot be done for an open-ended run. Ending the lie with its rehearsal would change the user's scenario.
At first the verdict only had a note on such a catch. A gate on the liars that were caught still passed.
And the note missed a lie that begins late: its rehearsal starts the detectors afresh, so one that counts its calls is stricter in the run from the lie's first round.

A virtual run with an end is now rehearsed whole, which costs two more runs of that island, and is exact. Any other records in `rehearsed_until` how far a rehearsal from round 0 got. A catch after that leaves the run inconclusive, unless even the least lie was caught.
