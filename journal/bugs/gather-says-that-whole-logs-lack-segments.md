# `gather` said that whole logs lacked segments, for a stored run with a rejoin

A model that tested the fixes to `gather` noted it. The last release called such a run complete, and this one does not. `gather` took that difference for missing segments, and kept the tables.

Logs that are whole but for restarts are now taken, unless they give fewer rows. The test is `test_a_folder_that_was_called_complete_despite_a_restart_takes_its_logs_again`.
