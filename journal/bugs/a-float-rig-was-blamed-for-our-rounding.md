# A rig with `float32` setpoints was blamed for gridsieve's own rounding

Found by a model that tested the connectors. In millivolts, or at 6 kV, the run ended with "reads back 385.171 V, not 385.171 V".

**Cause.** The resolution took a float's step to be 2^-14 counts, which holds only up to 1,024.

**Fix.** For volts it is at least the step at the highest setpoint.

**Test.** `tests/firmware/test_rig.py::test_a_float_setpoint_reads_back_within_the_resolution`.
