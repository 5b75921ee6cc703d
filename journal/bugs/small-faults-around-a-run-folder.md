# Six small faults around a run folder

Each was a lead that a model had read or seen once. Each was reproduced by its test, and none cost anything to mend.

- A file manager's `Thumbs.db` in a table's folder made the run inconclusive. Only Parquet files now count as part of a table: `test_a_file_managers_own_file_is_no_part_of_a_table`.
- Ctrl-C of `export` left the file by which it had claimed its folder, and that barred the retry. A claim with nothing else beside it is now given up: `test_an_export_that_was_interrupted_can_be_repeated`. An interrupted `compare` keeps its runs, if it has any.
- `verify --outside` on a folder that could not be judged kept the faults unchecked, so a wrong node in them would have failed every later verdict. They are now kept only with a verdict that used them: `test_outside_faults_are_not_kept_unchecked`.
- Of two events that were injected under one number, one was dropped in silence. That is now a failure of the run: `test_two_events_under_one_number_are_a_failure_of_the_run`.
- `gather NEW FINISHED` blamed NEW, with "no such folder". It now says that the finished run has no logs: `test_gather_takes_no_folder_that_is_not_a_run`.
- A run on loopback hosts that was refused left an empty `host-1`, which barred a run on one machine there. A guest now removes its folder if that is empty: `test_a_guest_that_never_started_leaves_no_part`.
