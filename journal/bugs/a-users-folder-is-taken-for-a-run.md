# `run --hosts` and `gather` took a user's folder for a run's, and deleted or overwrote files

A model that tested the operator's tools found both ways. A subfolder named `records` was removed with all that was in it. And `gather --hosts` overwrote a hand-written `scenario.toml`.

A bare name passed for proof of a run. Now it takes a log or a `run.json`, and `records/` is removed only if all that it holds is a run's. A folder with only a `scenario.toml` is refused, also where a start that was killed before its roll call left it. That holds no records.
The first mend forgot the files that a drive keeps in `records/`, so finished live runs kept their logs. An older test showed that.
A copy of the run's own scenario, as `expand` writes it, no longer lets `gather` replace other files beside it.

The tests are `test_a_users_folder_is_no_runs_for_the_names_in_it` and `test_a_users_files_in_a_runs_records_are_not_removed_with_the_logs`. It costs nothing.
