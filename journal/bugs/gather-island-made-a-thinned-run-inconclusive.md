# `gather --island` turned the `held` of a thinned run into inconclusive

A model that tested 0.4.0 added the islands of a run with `--disk-budget --no-tables` one by one. `verify` then said that 44% of the rounds were missing.

`faults.parquet` came from the running judges, which saw those rounds before they were thinned, and so listed no thinned span.

Now it gets the spans from the orders in the log. For a folder that 0.4.0 has left so, the judge takes them from `run.json`.
The tests are `test_every_command_gives_the_answers_of_the_whole_run_and_loses_no_result` and `test_a_deadline_runs_through_rounds_that_an_older_release_has_thinned`.
