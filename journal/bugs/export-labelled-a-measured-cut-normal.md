# `export` labelled a measured partition `normal`

Found by a model that tested the operator's tools.

**Cause.** The table of what a measured fault counts as had no `silence` or `long_spike`. Faults from `verify --outside` were not read at all.

**Fix.** Both count as a cut at each end of the link, and the labels come from the faults that the judge takes.

**Test.** In `tests/tools/report/test_export.py`, `test_a_measured_silence_is_labelled_at_both_ends` and the test after it.
