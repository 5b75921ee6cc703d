# A run's folder could not be compared or run again if its file had options for another policy

Found by a model that tested the fixes to the reading of tables. [An earlier fix](unknown-option-is-ignored.md) brought it in.

**Cause.** Every option that a built-in policy lacked was refused before each run, though `--policy` used to leave them in the
stored file.

**Fix.** They are judged when a file is read, where their source is known. One that is set from outside is refused. The file's own
is passed over with a note if it can be another policy's. Before a run, only a misspelled one is refused.

**Test.** `test_a_file_may_hold_options_for_another_policy`, `test_a_baseline_has_a_plug_in_s_options_only_in_a_run_s_own_file` in
`tests/scenario/test_overrides.py`.
