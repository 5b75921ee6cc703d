# The data set had nulls that gave the label away, and lost line currents

Found by a model that tested 8f5c3ec1. `sent_sensed_*` was null under an attack on an actuator and never under a broken sensor. Intercepted values alone were unrounded. With sensors in steps, 19% of rounds had no line currents.

**Cause.** The controller's check was repeated only for nodes with a `sensor` event. The repeated plant had to give the very same step.

**Fix.** The check is repeated for actuators too, with the setpoint that the controller gave. A repeated reading may be one step off.

**Test.** tests/tools/test_figures_agree.py, `test_the_data_set_has_no_needless_nulls`.

Rounding an intercepted value again put it up to 0.0000027 from what the receiver got, where 0.000002 is promised, and was undone. Now the man in the middle himself adds whole steps of the records, so the sum needs no second rounding. That moves his change by under 0.000002, and the export of an older run by as much. The test is `test_an_intercepted_value_is_rounded_like_any_other`.

Allowing each reading a whole step was too much, as a later model found. After a thinned span the replay's noise was out of step, and gave currents that no sensor had read.
The replay now steps through thinned rounds too, must give the true voltages, and allows no step after any other gap. The test is `test_thinning_changes_no_line_current_of_stepped_sensors`.

A model suspected the nulls of `reported_est_*` too. In 111 fuzzed runs with 2.7 million rows, they were null exactly where `status` was null, `joining` or `sensor_fault`, whatever the label. The controller really has no estimate there. The test is `test_a_reported_estimate_is_null_by_the_status_alone_and_not_by_the_label`.

**Open.** With dynamics, the first round or two after a thinned span have no line currents. The setpoints of that span are gone, so the replay is not yet in the run's state. Six thinned runs without dynamics had no such null. `test_nor_does_it_cost_any_of_a_round_that_is_kept` is expected to fail.

The xfail for a thinned run first had one load step, and passed once on an overloaded machine. Where a span ends depends on timing, and a grid at rest may happen to have the setpoints of the span's start. With a step every 40 rounds, 16 of 16 runs had nulls, at five different ends.
