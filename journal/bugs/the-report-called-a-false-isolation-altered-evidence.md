# The report of an untouched run said that evidence was altered

Found by a model that tested the connectors, with `cascade --policy threshold`.

**Cause.** `explain` came to count a false isolation among a node's problems, and the report put all of those under one heading.

**Fix.** That card leaves them out. The verdict, and each isolation's own entry, tell of them.

**Test.** `tests/tools/report/test_report_truth.py::test_a_false_isolation_is_no_altered_evidence`.
