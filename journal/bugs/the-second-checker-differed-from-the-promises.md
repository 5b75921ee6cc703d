# The second checker differed from the promises in four places

A model that read the changed tests found three. With dynamics, the checker tested neither the sum of currents nor the droop line. It held PV with MPPT to no limit. And any man in the middle excused any baseline. It now tests the first two wherever the grid rests, holds PV to its power, and asks whether he was believed.

The fourth showed when both checkers read 400 fuzzer seeds. At 7700158 with `--channels`, it missed a node's very first commit, since there was no earlier value to differ from. The judge was right.

One difference remains, at 7700295 with `--hardware --channels`. Liars swing the grid beside an empty battery. The judge rightly takes no stir from that battery's cycle and finds `agreement` broken. The checker counts every move of a limit, and so asks less.
