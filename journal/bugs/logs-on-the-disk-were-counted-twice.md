# Logs that were on the disk already were counted as still to come

A model that tested the check for room read this in the code. At the end, host 0 asked for free room for all logs and tables. With `--spread` it holds its cell's logs by then, so a run that had been admitted could get no long tables.

**Mend.** What its folder holds is taken off. The test is `test_logs_that_are_here_need_no_more_room`.
