# Causes rest on the scenario

A cause clears the controllers. The judge proved it by a load flow within the limits that the plant had recorded. But a genset's ceiling is one step above wherever the controllers have put it, and a battery is empty when they have emptied it. So a faulty policy could make its own excuse.

| option | why not, or why |
|---|---|
| Ignore ramps and charge in every cause | A trip that a slow genset really forces would be blamed on a sound controller. |
| Run a twin with a sound controller | The judge reads only the folder, and a user's plant or a rig cannot be run again. |
| Take the ceiling as the equal share less a tolerance, plus one step | A step can be smaller than any tolerance. The ceiling is then always too low, and every policy is excused. Not built. |
| **Follow a sound genset by the scenario's loads. Count the ramps only while that one is behind.** | Chosen. Where a sound genset would be on time, the ratings count. |

The sound genset is pushed down only by a step in the scenario, less what the setpoints' moves explain. A battery's account adds up what it gave beyond its share, and forgets 0.03 in each round, so a sound controller's transients leave nothing behind.

## Wrong guesses

- I took every hijacked converter's share as given. Under `average`, a liar's converter is still steered, and moves with the collapse that the policy makes. The other gensets then seemed outrun, and an older test caught a false `held`. Now only a converter that malware drives, or that has a broken sensor, is taken as given.
- A genset that could not steer was taken to keep the share that it had. A model that tested this cut its links for three rounds, just after the policy had thrown it off, and the trip was excused again. It now keeps the share that was due.
- I ended the quiet only once a forced sag was under 0.7. The rounds on the way down were then judged, although all converters were flat out.

## The campaign

`python experiments/site_verdicts.py 1 40` runs 40 drawn sites under the stock controller and under a flawed policy. The two columns also differ in their plants, since a ramp now limits a power.

| runs | 0.5.0 | now |
|---|---|---|
| The flaw does harm that the stock controller does not | 8 | 6 |
| Of those, `safe` is `held` | 2 | 0 |
| A blackout is `held`, of all 80 | 2 | 0 |
| The stock controller is blamed, or breaks `agreement`, of 40 | 0 | 0 |
| The second checker has a finding, of the 44 without a relay | 3 | 10 |

Those 10 are both runs of five sites with ramps and dynamics. I read the five sound runs. In each, the only finding was a genset's current up to 0.00002 over its limit, so no verdict differed. After the plant's fix for that I repeated one of them, which then had no finding.
It first found one more kind: the second checker took each touch of a ramp's ceiling for stir, and missed a real break. That is mended.

The campaign is small, and has no splits, liars or standby sources.

## Left

- A full battery, and a reserve that `min_soc` or `share_by_charge` holds back, still count as the plant has recorded them. So does a load that a relay has shed.
- The second checker reads no relays, so it checks no trip's cause.
- A trip that takes both a step and a liar still has the cause `step`.
