# The data set had nulls that gave the label away, and lost line currents

Found by a model that tested 8f5c3ec1. `sent_sensed_*` was null under an attack on an actuator and never under a broken sensor. Intercepted values alone were unrounded. With sensors in steps, 19% of rounds had no line currents.

**Cause.** The controller's check was repeated only for nodes with a `sensor` event. The repeated plant had to give the very same step.

**Fix.** The check is repeated for actuators too, with the setpoint that the controller gave. A repeated reading may be one step off.

**Test.** tests/tools/test_figures_agree.py, `test_the_data_set_has_no_needless_nulls`.

Rounding an intercepted value again put it up to 0.0000027 from what the receiver got, where 0.000002 is promised, and was undone. Now the man in the middle himself adds whole steps of the records, so the sum needs no second rounding. That moves his change by under 0.000002, and the export of an older run by as much. The test is `test_an_intercepted_value_is_rounded_like_any_other`.

Allowing each reading a whole step was too much, as a later model found. After a thinned span the replay's noise was out of step, and gave currents that no sensor had read.
The replay now steps through thinned rounds too, must give the true voltages, and allows no step after any other gap. The test is `test_thinning_changes_no_line_current_of_stepped_sensors`.
