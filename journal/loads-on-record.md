# A plant's loads are on record

## The problem

The judge found the loads of a user's plant from its currents. So whatever it could not explain by the voltage was a load, and a moving load widens `agreement`.
The built-in plant with a ringing feeder broke `agreement`. Behind the plug-in's interface the same plant was `not_exercised`, and its incidents had the false cause `weak_lines`.
A test showed that no better fit could help: a plant that rings and one whose load pulses left the very same tables.

## The options

| option | the ringing plant | a plant of 0.4 with a load of its own |
|---|---|---|
| Infer, as before | excused | judged rightly |
| Trust the stated loads and those that the plant returns | `broken` | falsely `broken` at each step of that load |
| The same, and any imbalance leaves the run open | inconclusive | inconclusive |
| The same, and only an imbalance that lasts does (chosen) | `broken` | inconclusive, with the field to return |

I ran the first, second and last. The manual's own example adds its pump by changing `inputs` in place. So the wrapper reads those lists again after the step, and such programs need no change.
It records what the plant *adds*, which is exactly 0 for most, and packs to nothing.

A capacitor cannot carry a current for 10 rounds without moving its voltage, and a load can. That tells a forgotten load from ringing, but only 10 rounds late, and `agreement` fails in the step's first round.
So a new extreme of the imbalance is doubted too, for 50 rounds. Ringing repeats its extremes, and is judged from then on. An untold load of 3 rounds, of 30 in 60 and of 300 each give status 3.

A steady untold load is harmless until it is an overload, which would have excused `agreement`. So near a limit it casts the same doubt. I had overlooked that at first.

What is left: an untold load that pulses faster than that is `broken`. The verdict names the current that it took for a capacitor's.

## The format

A plant's row has no header, so its width follows from the scenario. The stored scenario says `own_loads = true`, and that of an older run does not. So old logs and folders need no conversion, and their imbalance is doubted in the same way.

## A rig

A rig's loads were still found from its readings, so a rig that began to ring was `held`: the ringing passed for a load, and widened `agreement`.

| option | a load is switched at the bench | the rig rings |
|---|---|---|
| Infer, as before | `held` | `held` |
| A plant's rule: only a lasting imbalance casts doubt | inconclusive, or `broken` if it pulses | `broken` |
| **A register for each load's ammeter. Without those, what the readings show is only a doubt.** | `held`, or inconclusive without them | `broken`, or inconclusive without them |

I did not build the second. A plant's author can always return a load, but a bench may have no ammeter on it, and its owner would get a false `broken`.
The register is a measured current and not a load's setting, as that is what a bench has. So a load's answer to the voltage is fitted and taken off, just as it was for the inferred one.

The doubt has a size. A failure beyond what the inferred load could explain is still `broken`.

## The same doubt for `safe` and `stale`

A load that may have moved had also lifted the strict limit of `safe`, and one clause of `stale`, without a word. So a run with one unsafe round was `held` on a suspicion. Both now book such a failure as a doubt, which leaves the promise inconclusive.
