# An FMI 3 warning hid a wrong clock

A model that tested FMUs got verdicts on a unit whose clock was rounds off, since it said so with a warning.

**Cause.** Any warning skipped the check, because PythonFMU3 gives a wrong time with each.

**Fix.** Only that tool's units are excused. The test of a unit that warns now states that tool.

**Test.** `test_or_else_it_fails` in tests/plant/test_plant_fmi3_rules.py.
