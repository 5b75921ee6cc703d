# Figures that were never measured read 0

A run that ended within start-up had `unsafe_rounds` 0, one without an estimate had an `excursion` of 0, and one whose liars nobody could hear had `uncaught` 0. So did a folder too damaged to judge.
A gate with `at_most` passed on each. `sweep` and `compare` had their own guesses at which zeros were real, and `compare` still gave `added_unsafe_s` as 0.

**Cause.** Each figure began at 0, and the fleet's was a sum or a maximum with that default.

**Fix.** A figure is null until the judge has measured it, and the fleet's is null if every island's is. A run with no liar at all keeps `uncaught` 0: that count is true, and gates rely on it.

Beside this, only `verify` replaced a report that its verdict contradicted. `gate`, `open_run` and `Run.save` now call the same function.

**Tests.** `tests/judge/test_unmeasured.py`, and `test_nor_do_the_gate_and_the_api` in `tests/tools/report/test_report_truth.py`.
