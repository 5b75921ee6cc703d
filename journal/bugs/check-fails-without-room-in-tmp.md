# `check` called a valid file bad when the temporary folder was full

Found by a model that tested the fixes to `check`. It gave no analysis. The new trial run brought it in.

**Cause.** Any error of the trial run ended the command.

**Fix.** The trial run is left out, and the summary says why. The same tester saw a stage listed after the last round, for an
event that lasts to the end; stages now stop with the run.

**Test.** `test_without_a_temporary_folder_only_the_trial_run_is_left_out`,
`test_an_event_that_lasts_to_the_end_begins_no_stage_after_it` in `tests/tools/check/test_check_agrees.py`.
