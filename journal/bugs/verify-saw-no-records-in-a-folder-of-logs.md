# `verify` saw "no records" in a folder of logs

A model that tested 0.4.0 had a killed run's folder with logs and no `run.json`. `verify` gave 2 and called it no run folder, although `gather` makes it whole. A user might have deleted it.

The judge looked only for `run.json` and two tables. Now it also asks whether the folder can be gathered, and then gives 3 with the command.

The test is `test_logs_without_run_json_are_a_run_to_gather`.
It also caught a crash that was never released: once `slowdown` had become null for runs that are not live, the verdict of a folder without a readable `run.json` could not be printed.
