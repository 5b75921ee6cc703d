# An honest site with PV on long lines did not share its load

A model that tested the controller found it. At equal shares and a nominal mean, a far bus lay on the filter's guard at 1.045. Its converter gave way, and the others went on holding the mean.

The mean now yields first, by up to 0.005, as far as a bus on the board would be within 0.01 of a limit. This enters as a lean of the offset, so the voltage estimate is off by as much meanwhile.
The second form, with exact lines, was the old aim of [the start-up sag](screened-never-leaves-start-up-sag.md), and went with it.

At first any undisputed reading could ask for that. Two `stealth` liars on busbars then gained all of it, and a kept case broke `safe`. Now only a voltage inside the limits asks, and only on a board with a majority.
A liar with no witness on the wires can still gain those 0.005. A bus without a converter or a meter is not on the board, so the mean does not yield for it.

The test is `test_the_mean_yields_before_a_far_bus_parts_the_shares`.
