# `study` denied a clear lead, through a chain of close calls

Found by a model that tested the fixes to the pages. It advised a purchase that removed 39%, beside one that removed 57%.

**Cause.** Each purchase was held against every cheaper one, also those that were not advised. "Close" is not transitive.

**Fix.** Only advised purchases count against a dearer one.

**Test.** `tests/tools/study/test_study_figures.py::test_close_calls_do_not_chain`.
