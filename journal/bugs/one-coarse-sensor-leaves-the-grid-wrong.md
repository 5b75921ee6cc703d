# Coarse ammeters part the true shares, and inexact voltmeters leave the mean off

**Open.** A model that audited the judge found it. `agreement` allowed a step of the ammeter in the shares, and `voltage_error` plus half a step in the mean, so such runs were called `held`.

I tried to show that forced by two worlds. It is only if both sensors read in steps. Otherwise the droop line gives each value from the other, and the worlds differ in their first sample.
A controller could also calibrate its voltmeter at the edge of an ammeter's step while it starts. So the rest was taken back, and the law does neither.

| sensors, on 4 to 12 generated nodes with no fault | broken, of 24 runs |
|---|---|
| steps of 1 A | 0 |
| steps of 2 A | 15 |
| steps of 4 A | 23 |
| a `voltage_error` of 0.02 | 2 |

What counts is the step over the smallest converter's rating. Three wide runs broke with steps of 0.27 to 0.53 A, which were about 0.033 of it.

By arithmetic, the droop line alone is not enough at the default data sheet: a `voltage_error` of 0.001 is 0.02 of a share either way.
A second model tried the calibration as a plug-in: a node learned its droop line's offset from 20 flips of its ammeter, and then steered by that line. Of 24 other runs, 8 broke where 18 had at 2 A, and 22 where 23 had at 4 A.
It is not kept. A node that never flips learns nothing, and the aim is still a median of stepped readings, as `range` lets a node sign no share that it has not read.
For the voltmeters, a free converter took its voltage from its droop line and its ammeter. Of 24 islands of four with a `voltage_error` of 0.04, the mean was then off on none, against 10.
But 2 broke `range`, as a true voltage can lie outside all that the voltmeters read. So that is not kept either.
The xfail is `test_one_coarse_sensor_beside_a_fine_one_leaves_the_grid_right`. A rig keeps its steps, since its records hold only readings.

A third try gave the ammeter's steps to the gains and the gauge as noise, so that the law steers by the droop line and learns its offset slowly. At 2 A, 3 of 16 runs broke where 8 had, and none at 1 A. It was not run on the fuzzer, and is not in.
