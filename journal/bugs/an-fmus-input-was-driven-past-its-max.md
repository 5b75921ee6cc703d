# An FMU's input was driven past its max, and the gate passed

A model that tested the connectors gave 8,000 W to an input whose `max` is 5,000. A unit that clamps it would have tested a smaller load.

**Cause.** Only start values were checked against `min` and `max`.

**Fix.** So is each input, in the variable's own unit, and the run ends naming it. A value that misses by rounding, or an infinite limit, is given as the bound.

**Test.** `test_an_input_is_not_driven_past_its_bounds` and the next.

**Cost.** A run that went outside a unit's stated range now ends with 3.
