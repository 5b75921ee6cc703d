# Sensors that read in steps

A real ammeter reads in steps, often of 1 A. The controller called it broken for two reasons: five equal readings in a row
meant a stuck sensor, and the mean of the droop line's miss was expected to lose all but the gain errors. Rounding does
not average out unless noise dithers it.

`resolution_v` and `resolution_a` are in volts and amperes, as data sheets and registers have them. Half a step joins every
tolerance, a whole step joins the test for a change in the mean, and a sensor with steps may repeat. The filter keeps half a
step further from the share's limit. An island uses its coarsest step, that of its smallest converter. A step for each node
would be tighter, but a proof would then depend on one more table.

We guessed that only the true shares would need a wider tolerance. That was wrong. Fuzzed seeds, with steps of 0.02 in share
and 1/3800 in voltage, failed as follows:

| seeds | the judge | without steps | with steps |
|---|---|---|---|
| 0 to 99 | estimates within 0.005 | 2 | 12 |
| 100 to 219 | within 0.005 plus a step | 3 | 2 |

All ten further failures were share estimates apart, by 0.0051 to 0.0173, so by less than one step. Our reading: the median
flickers by a step, and that news reaches the nodes one by one. No run had a false alarm. Signing a smoothed share might keep
0.005, but it lengthens the memory that the range promise has to cover. It was not tried.

The wider tolerance for estimates was then taken back. Steps force it for the true shares and the mean voltage, which no controller
can see more finely. They do not force it for estimates, so it hid a miss of the controller: at 1 A it allowed 0.015 to 0.024. With 5% loss,
steps of 1 and 2 A and no event, 32 runs stayed within 0.0037. On loops of 4 and 8 nodes with 20% loss, 2 of 6 runs broke 0.005 at 2 A, and
all 6 at 4 A (to 0.019). Such runs are `broken`, and a strict `xfail` keeps one.

Without a resolution nothing changes: `harbour`, `walk` and a six-node island gave the same 65 files before and after this
change, and likewise for programs and for rigs.
