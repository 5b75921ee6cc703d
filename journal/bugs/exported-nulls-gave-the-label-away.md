# The data set had nulls that gave the label away, and lost line currents

Found by a model that tested 8f5c3ec1. `sent_sensed_*` was null under an attack on an actuator and never under a broken sensor. Intercepted values alone were unrounded. With sensors in steps, 19% of rounds had no line currents.

**Cause.** The controller's check was repeated only for nodes with a `sensor` event. The repeated plant had to give the very same step.

**Fix.** The check is repeated for actuators too, with the setpoint that the controller gave. An intercept's error is rounded like all values. A repeated reading may be one step off.

**Test.** tests/tools/test_figures_agree.py, `test_the_data_set_has_no_needless_nulls`.
