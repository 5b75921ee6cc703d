# `gather` on the wrong folder deleted the user's files, and then said that it had written nothing

A model that tested the records found it. Any subfolder named `records` made a folder a run, and `summary.json`, `report.html` and numbered Parquet files went before the scenario was read.

A run folder now needs a log that passes its checksums, or a scenario with a run's own `run.json`, manifest or log file. `runfolder/sources.py` makes every refusal, and cannot write.

The test is `test_a_folder_that_is_no_run_is_refused_untouched`.
