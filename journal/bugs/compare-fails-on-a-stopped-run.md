# `compare` ended in a traceback on a virtual run that was stopped

A model that tested the records stopped a fleet before all islands had begun. The two runs' islands were paired by place, and the stopped one had
fewer.

They are now paired by name, and a note counts those left out. The test is `test_a_stopped_run_is_compared_in_the_islands_that_ran` in
`tests/tools/report/test_compare.py`.
