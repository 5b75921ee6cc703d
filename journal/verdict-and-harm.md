# A verdict that cannot hide harm

Several of its readings were later narrowed: see [Reading the promises against the judge](judge-audit.md).

At 199df50 a run could print "All seven promises held" beside a converter at 1.43 times its rating.
The judge did what the promises said, and the promises were wrong. Each excuse was sound for the
controller, and each also hid the grid:

| what switched a promise off | what it hid |
|---|---|
| one node down: `safe` was judged only in a whole island | a bus at 1.147 and a share of 1.5, under plain averaging |
| a load over 0.9 of the ratings | an overloaded island, exit 0 |
| any load event ended the quiet | a wobble of 0.1% every 150 rounds, and with it estimates 0.11 apart |
| harm was taken over healthy converters | a load bus at 0.83, and the bus of a hijack's victim |

The mistake was to ask one question where there are two. Was the grid safe? Could a controller have
helped? Now `safe` answers the first with no assumptions, and an incident's cause answers the second.

## What it changed

We recorded fuzz seeds 0 to 299 with 199df50, and judged the same folders with 199df50 and 354949d.

| | runs |
|---|---|
| held before and after | 283 |
| broken before and after | 2 |
| now broken by `safe`, with a converter over its rating for more than 20 rounds | 7; in 3 of them an incident has no cause |
| now broken since a neighbor trusted a liar that more than `f` had isolated | 8 |

We read the records of two of the eight. In one a neighbor suspected a forger for 45 rounds and then
trusted it again, though two others held proof. The old controller had no rule against that.

## Causes are computed only where something failed

`weak_lines` needs a load flow in each round, and `stuck` a window over every bus. So exceptions are
generators, which the scorecard consumes only for a cell that has already failed and has no earlier excuse.
A run that holds pays for none of them.

An incident that breaks the promise only by adding to earlier rounds can have no caused round of its
own. It takes the cause of the one before. Otherwise one round at the end of a long overload would be
laid at the controller's door.

## One comparison in place of doubt

Every clause used to carry a mask of rounds in which a failure was "doubtful", made from missing rows,
stalls and lapses of the plant link. Engines now measure their faults, and a measured fault is an event
that demands nothing. What is left is settled once, at the end, by the round of the failure:

| the records have | what still counts as broken |
|---|---|
| a file that is not as the run wrote it | nothing |
| a host's error from round r | what broke before r, and a false isolation |
| a gap from round r that no fault explains | the same, an unsynced or lost isolation, and an unsafe grid |

A power loss drops rows but not the commits made in them, which is why `durable` was falsely broken on
real machines. After a measured crash the store may hold any setpoint but one that the rows show was
already replaced.

## Wrong guesses

- **That the size above which a sensor must stay `faulty` was an excuse.** We deleted it. But a bias that
  the other sensor's gain error hides gives the same samples as a sensor that was mended, which must be
  trusted again. Naming it within 50 rounds is promised; keeping it named is not. The size came back.
- **That a delay proves silence.** A hijacked sender can date its messages 5 rounds ahead, and over a
  delay of 12 they are heard. A wild attack showed this in 4 of 537 runs. Now a delay silences only an honest sender.
- **That start-up needs no allowance.** In a live Tarnvale on an overloaded machine, 45 gaps of 11 to 22
  rounds all lay in the first 23, before the pace had slowed. A process now has the same 20 rounds at
  round 0 as after a restart, and they count as missed.
- **That old live folders could meet the new rule on gaps.** They measured no faults, so a run that
  missed 0.55% became inconclusive. In format 1 a short gap only casts doubt on what fails after it.
- **That a run has few stretches.** Each long delay spike is a measured fault, and 60 fuzzed runs had
  14,811. Finding pieces by label propagation over all stretches at once, in place of a loop, took the
  judging of those runs from 106 to 58 ms each. (The second figure also has the load schedule compiled,
  which was a tenth of the first.) Memory still grows with the number of faults.
- **That the judge would shrink.** Deleting doubt, lapses and the steady state did not pay for causes,
  incidents, the exceptions and the island-wide clause: 3,988 lines became 4,634.

## Readings that the promises leave open

- `range` looks back 200 rounds, so it needs its assumptions in all of them.
- An island of one converter, and a node whose disk is full, must not move, so their grid cannot be
  right. This is the one exception, `must_hold`, that follows from other promises and not from its own.
- Rounds at a limit stop the clock for a broken sensor, whose check needs the droop line. They do not for
  a `forge`, which the gate catches.
- A policy that takes no readings from afar has none to leave out. For it the island-wide clause binds
  only the liar's neighbors.
