# A gate passed a run that ended before its test

Found by two models, one that tested the core and one the connectors. `stop`, or `--open-ended --timeout`, ended the run before its event, and the
gate passed. So did `--rounds` that cut off a profile's step.

**Cause.** Only events that `--rounds` had dropped were counted.

**Fix.** A gate fails if the run ended before its last event or profile row, however it was shortened.

**Test.** `tests/firmware/test_gate.py::test_a_run_that_is_stopped_before_its_event_passes_no_gate`.
