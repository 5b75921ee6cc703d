# Tuning the baselines

A comparison with a badly tuned baseline shows nothing. So every constant in `control/baselines.py`
comes from `experiments/tune_baselines.py`, which sees no attack. Its cost is the mean number of rounds
until an island has settled after a load step (400 if it never does), plus 100 times the fraction of
islands that break a promise, over clean links and Tarnvale's weather.

## `average`

| voltage observer | best cost | on clean links |
|---|---|---|
| follows the raw reading | 45.3 | broke `range` or `agreement` in `split` on 11 of 20 seeds |
| follows a smoothed reading | 36.0 | holds on 20 of 20 |

The first is the textbook form, and we expected it to hold in clean weather. It is not convex: a bus
whose voltage rises faster than the rest carries its estimate about 0.0002 past every reading. It also
passes sensor noise straight into the estimate, which brings the spread up to the 0.005 allowed.
Smoothing the reading cures both.

The search ended at a `voltage_weight` of 0.014. We kept 0.01 (cost 36.4), since 0.02 costs 56.5.

## `trim`

W-MSR keeps no sum, so it cannot run the observer above. Its estimates are drawn toward the node's own
readings, which keeps them in range.

On degree-6 graphs alone it reached a cost of 24.5: where the graph is robust, it is a good rule. With
sparse graphs in the set, the best of some 30 trials cost 212.5, and none of the others more than 272.
Gains hardly matter there, because a trimmed link carries nothing at any gain. We use the gains from the
mixed set, since those are the graphs that it is compared on.

## `threshold`

For each predictor, the limits are 10% above the least that isolate nobody on clean links on two seeds.
Then three other seeds, 36 islands in all:

| `pull` | voltage limit | share limit | false isolations: clean | in Tarnvale's weather |
|---|---|---|---|---|
| 0 (the last value) | 0.0048 | 0.072 | 0 | 709 |
| 0.25 | 0.0041 | 0.065 | 0 | 592 |
| 0.5 | 0.0041 | 0.058 | 0 | 277 |
| 1 (the own estimate) | 0.0038 | 0.048 | 0 | 448 |

We took 0.5, the kindest to the baseline. A `pull` of 0 would also accept any slow ramp.

The limits are tight because the smoothed observer moves little in a round. On the raw observer the same
search gave a voltage limit of 0.015 and only 11 false isolations in bad weather. That does not save the
policy. In `cascade` it still split at least one of six islands on 18 of 20 seeds, and the wider limit let
colluders walk the voltage by 0.15, as far as the setpoints go.

## Where each fails

With these values, at 614d288. `screened` breaks no promise in any of these bundled scenarios.

| scenario | policy | result |
|---|---|---|
| `cascade` | `threshold` | 222 false isolations, and none on clean links. |
| `split` | `trim` | Shares stay 0.37 apart. |
| `walk`, on a seed chosen so that `trim` agrees without its three `stealth` colluders | `trim`, `threshold` | Shares part by 0.12. Under `threshold` a bus reaches 1.08. |
| `overload` | `average` | A bus reaches 1.14. |
