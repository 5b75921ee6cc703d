# In a blackout, healthy nodes with stepped voltmeters were marked `faulty`

A model that tested the controller found it. A reading of exactly 0 counted as a dead voltmeter, but a healthy one that reads in steps gives just that on a dead bus.

Such a 0 now counts as dead only if a current flows in the converter or its lines, or if the voltmeter is one that always jitters. A converter off its limits still fails the droop test.
The tests are `test_a_blackout_marks_no_stepped_voltmeter` and `test_a_dead_stepped_sensor_under_load_is_still_marked`.
