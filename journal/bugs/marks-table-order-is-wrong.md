# The manual's table of marks had `suspect` before `faulty`, and the controller the reverse

A model that tested the controller found it, with a node that over `f` neighbors had isolated and whose voltmeter then died.

The controller is right: otherwise slander could hide a broken sensor, as `test_a_slandered_node_with_a_broken_sensor_is_faulty` shows. The manual was not updated with that rule,
and now has the rows of `control/neighbor.py`. No code changed, so no test fails at the last release.
