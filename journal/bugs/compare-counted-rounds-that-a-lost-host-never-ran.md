# `compare` counted rounds that one run's island never ran

Found by a model that tested the operator's tools. A run lost the host of an island before an overload, and `compare` said that it had saved 3 s outside the limits.

**Cause.** The time outside the limits and the broken promises were cut at each run's end, which in a live run is that of all islands.

**Fix.** They count in the rounds for which both runs have that island's plant, as the other figures did. A note gives the rest.

**Test.** `tests/tools/report/test_compare.py::test_rounds_that_one_run_lost_are_left_out`.
