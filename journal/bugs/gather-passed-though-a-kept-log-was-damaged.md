# `gather` exited with 0 and made no tables if a kept log was damaged

A model that tested 0.4.0 cut a byte off the log of a `--no-tables` folder. `gather` dropped the island in silence, and advised itself.

Now it names the host whose log is short, makes the other islands' tables, and fails if any that was asked for is missing.
The same model saw that `--no-tables` and `--island` were ignored for a killed run on one machine. They now apply.

The tests are `test_a_damaged_log_is_named_and_the_other_islands_get_their_tables`, `test_a_run_that_held_gives_3_if_its_tables_cannot_be_made` and `test_a_killed_run_on_one_machine_is_gathered_without_tables_if_asked`.
