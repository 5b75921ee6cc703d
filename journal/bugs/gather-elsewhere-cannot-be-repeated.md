# `gather NEW_DIR DIR` could not be repeated after it was interrupted

A model that tested the records found it. Tables were written before anything marked the new folder as a run's, so the second try took them for somebody's results.

Until the draft is whole, the folder now holds nothing else, and a draft that was being moved in is finished by the next try.

`test_a_kill_at_any_step_changes_nothing_that_the_next_gathering_makes` kills a gathering before each of its changes to a file in turn. It found that my first version left a stray copy of the manifest behind.
`test_the_command_can_be_repeated_in_a_new_folder` runs the command.
