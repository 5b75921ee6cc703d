# `explain` failed on a missing log if it ran just as a run ended

A model that tested the fixes to `explain` called it in a loop. It listed the logs of a run that was still going, and the run's end removed them before they were read.

Whether the folder was finished was asked once, at the start. Now an account of an unfinished run stands only if the run is still unfinished afterwards. Else it is made again, from the tables.

The test is `test_a_run_that_ends_while_its_logs_are_listed_is_explained_from_its_tables`, which ends the run between the two steps.
