# `gather NEW_DIR DIR` could not be repeated after it was interrupted

A model that tested the records found it. Tables were written before anything marked the new folder as a run's, so the second try took them for somebody's results.

Until the draft is whole, the folder now holds nothing else, and a draft that was being moved in is finished by the next try.

`test_a_kill_at_any_step_changes_nothing_that_the_next_gathering_makes` kills a gathering before each of its changes to a file in turn. It found that my first version left a stray copy of the manifest behind.
`test_the_command_can_be_repeated_in_a_new_folder` runs the command.

The finder's script now gives no answer. It sends its signal once `DIR/rounds.parquet` holds a file, but tables are now begun in `DIR/.gathering` and reach that place only when the draft is whole.
A copy that watches the draft instead was run with 2,000 rounds, once with SIGTERM and once with SIGKILL. Both times the repeated `gather NEW_DIR DIR` ended with status 0.
At the script's own 30,000 rounds, uncompiled and with three runs on three cores, neither the original nor a copy that watched both places saw a table begun. Probably the run outlasted the trigger's wait of about a minute; that was not confirmed.
