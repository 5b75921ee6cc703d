# `Run.table` gave a damaged table short, and `compare` passed over what it could not read

A model that reviewed 0.4.0 saw that `Run.table` checked nothing, and that tools gave readers a list for errors which nobody read. The judge and `explain` also decided by the first words of a sentence on damage.

Now damage is a value with its file, and those decisions go by that. The readers of long tables and of `run.json` raise unless the caller collects.
The report and `Archive` still pass over damage, as they have to show what is left of a damaged folder. `Run.table` checks its table against the manifest, which costs one more reading of it.

The tests are `test_a_damaged_table_is_not_given_short_or_altered` and `test_compare_names_damage_from_after_the_run_was_opened`.
