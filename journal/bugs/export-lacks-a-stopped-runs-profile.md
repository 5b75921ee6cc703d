# The export of a stopped run lacked the profile that its scenario named

Found by a model that tested the operator's tools.

**Cause.** The scenario's text was copied, but its tables were made anew from series cut to the run's length.

**Fix.** The tables are copied too.

**Test.** `tests/tools/report/test_export.py::test_the_profile_of_a_run_that_was_stopped_is_exported_as_its_scenario_names_it`.
