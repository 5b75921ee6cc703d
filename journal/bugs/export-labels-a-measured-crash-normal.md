# `export` labelled a node `normal` while its host was down

A model that tested the tools noted it as a lead. Labels came from the table of events alone, and a host's restart is in the table of faults.

They now come from both, as for `explain`. The test is `test_a_measured_crash_is_labelled` in `tests/tools/report/test_export.py`.
