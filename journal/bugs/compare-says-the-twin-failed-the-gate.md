# `compare` said that the run without attacks failed the gate

Found by a model that tested the fixes to the pages. The twin kept `[expect]`, which asked for a liar. It has none now.

**Test.** `tests/tools/report/test_compare.py::test_a_twin_has_no_gate_to_fail`.
