# Inside wide voltage limits, an island can still stay in a sag that overloads every converter

**Open.** My mend of [the start-up sag](screened-never-leaves-start-up-sag.md) at first let a converter exceed its limit at any voltage under 0.95, which covered this.
A model that tested the change then crashed two of five controllers, with limits of 10%. The other three ran at 1.01 for good, where the release had stopped at 0.98.
The estimate said that all were as loaded, but the converters that held were not in it.

The leave now scales with the limits, so it passes the share's limit only once the bus is outside. `test_inside_wide_limits_no_converter_overloads_itself_for_those_that_hold` shows that.
The board could tell the two cases apart, by whether every converter is on it and as loaded. Neighbors redo the filter, so that needs a flag in the message, which I did not build.

The expected failure is `test_a_start_up_sag_inside_wide_limits`.
