# An honest site with PV on long lines did not share its load

A model that tested the controller found it. At equal shares and a nominal mean, a far bus lay on the filter's guard at 1.045. Its converter gave way, and the others went on holding the mean.

The mean now yields first, by up to 0.005, as far as a bus on the board would be within 0.01 of a limit. This enters as a lean of the offset, so the voltage estimate is off by as much meanwhile.
The second form, with exact lines, was the old aim of [the start-up sag](screened-never-leaves-start-up-sag.md), and went with it.

At first any undisputed reading could ask for that. Two `stealth` liars on busbars then gained all of it, and a kept case broke `safe`. Asking for a voltage inside the limits mended that case and not its kind:
the site study's search then raised one unwitnessed liar's harm from 30% of the room to 37%. For a time only a voltage that a line's far end bore out could ask.
But then a far converter on a bare busbar parted the shares with no liar at all. That breaks a promise, and the liar's gain, 0.004 of the mean on the study's test site, does not. So any undisputed voltage inside the limits can ask again, on a board with a majority.

The tests are `test_the_mean_yields_before_a_far_bus_parts_the_shares` and `test_the_mean_yields_to_far_converters_on_a_bare_busbar`.
