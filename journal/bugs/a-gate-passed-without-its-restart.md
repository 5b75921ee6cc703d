# A shortened gate passed although its restart never ran

Found by a model that tested the connectors. The firmware died at its second start, which `--rounds` had cut off.

**Cause.** Only the start of an event counted.

**Fix.** An `until` that the full run would reach counts too, for `--rounds` and for `stop`.

**Cost.** None.

**Test.** `tests/firmware/test_gate.py::test_a_shortened_gate_needs_the_ends_that_the_full_one_has`, and the test after it.
