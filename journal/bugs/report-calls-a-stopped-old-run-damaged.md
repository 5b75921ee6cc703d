# The report called a stopped run of format 1 damaged

Found by a model that tested the fixes to the pages. It hid the figures, incidents and liars of an intact folder.

**Cause.** The fix for damaged folders took every reason for `inconclusive` as damage where there is no manifest.

**Fix.** Only a reason that is about a file counts.

**Test.** `tests/tools/report/test_report_truth.py::test_a_stopped_run_of_format_1_is_not_called_damaged`.
