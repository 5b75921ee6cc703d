# An FMU was given values that it cannot take

Found by a model that tested 8f5c3ec1. 2.9 ran as the Integer 2, a value over `max` was passed on, and a calculated parameter's start value had no effect. Watts went into an input in kW. Loads that were fixed parameters were written in each round, which failed without naming a variable.

**Cause.** Only the variables' names and types were read from the description.

**Fix.** `fmu_variables.py` reads causality, variability, `initial`, bounds and units, also from a declared type. Units are converted. A fixed parameter gets the stated value once. Anything else is refused by name.

**Test.** The tests of start values, units and fixed parameters in tests/plant/test_plant_fmi_rules.py.

An input's `min` and `max` are left to the unit. An attack that drives a setpoint out of them should get a verdict.
