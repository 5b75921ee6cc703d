# Taking the lag out of the loops

[The first derived gains](law-on-any-data-sheet.md) damped each lag by slowing the law. That made slow converters share late, and left other lags in the loops.
This entry overrules it, and [the clauses](law-in-detail.md), where they differ. The margins below are worked out by hand from the linearised loops, and checked by runs.

## Three lags

**The converter.** With `speed = 1 − lag`, the law `Δu = m w − k (u − r)` gives `r'' + (k + speed) r' = m speed w`. For the fastest share mode `w = −a r`,
so the damping ratio is `(k + speed) / (2 √(m speed a))`, and a slow mode keeps `m speed / (k + speed)` of its gain. With `m = 1` one of the two must suffer.
`m = a / speed` and `k = a − speed` give a ratio of 1/2 and the whole gain, at any lag. The price is a setpoint that leads the reference, which a node may have to hold.
So `m` stops at 10, and the stride shrinks by its root, but not below what crosses 0.1 in 200 rounds. On a rig the stated lag is only a bound, so `m` stays 1.

**The asked share.** Let `δ` be the asked shares less the true ones. If converters at a limit are the majority, the aim is `δ`, late, and the free ones turn it into a common move of the voltage.
If both kinds answer alike, `δ' = −a δ` whatever the delay. A difference in lag of `T` rounds closes a loop through the board with a gain of about `a T`, which swings beyond 1.
There were two: the converter's, and 16 rounds from smoothing the voltage alone in `(u − v) / d`. Now the whole drop is smoothed, and its own loop is damped as a lag is.

**The voltmeter's running mean.** It now takes each move of the node's own reference at once. Lowering the voltage loop's gain to suit that lag lost:
the share loop then outweighed it, and an island at a droop of 0.15 was still 0.017 low after 200 rounds.

For the same reason the share loop's gain now stops at a droop of 0.1, where the voltage loop's does.

## The aim holds the voltage

Beside a converter that does not follow, the others can leave the aim by only 1.4 times the voltage's error. The aim then moves by that much with each heartbeat, and the grid creeps for hundreds of rounds.
So once shares have been uneven for a flood's time, every node signs in each of its turns. Doing so at once, also after each load step, broke `no-majority-lifts-a-sagging-feeder` on 12 of 24 seeds, against 1.
It costs up to three times the signatures at rest, while a converter is frozen or a liar signs a false share.

## Runs

Islands of the wide draw with no event, but for the last two rows. These seeds guided the work, and the last column is of a build from before the last repairs.

| failed | before | after |
|---|---|---|
| most converters at a limit, of 100 | 2 | 0 |
| a `current_noise` of 0.005 to 0.02, of 100 | 6 | 0 |
| a `voltage_noise` of 0.002 or 0.004, of 60 | 12 | 2 |
| a lag of 3 to 20 rounds, of 100 | 2 | 0 |
| two steps to nearly full load, at four lags, of 16 | 10 | 0 |
| one full disk and a load step, usual draw, of 100 | 16 | 3 |

[The manual](../docs/fuzz.md#results) has the figures of unused seeds. Two constants were chosen with kept cases in view: that flood's time, and the estimate's slack of one more reach.

## Old evidence

The word that held `target_share` now holds `discount`, and a message and a reading each have one more flag. `explain` reads the last release's evidence with its old meanings.
