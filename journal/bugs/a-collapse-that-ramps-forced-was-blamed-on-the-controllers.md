# A collapse that ramps forced was blamed on the controllers

A model that tested made-up sites found it. Three gensets at their ramps could not follow a load step, and the verdict said that the controllers could have prevented the collapse. The best case put the buses at 1.1, where the same current carries a tenth more power. But from 1.0 the gensets cannot get there.

The best case now takes a ramp's ceiling as a power, and that of PV with MPPT too. The test is `test_a_collapse_that_the_ramps_force_has_a_cause`.
