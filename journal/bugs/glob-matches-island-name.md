# A glob in `columns` was matched against the island's name

Found by a model that tested the reading of tables. In an island named `houses`, `house*` drove every bus.

**Cause.** Globs were tried on full names alone.

**Fix.** A glob without a `/` is for the buses' own names, and one with a `/` for full names.

**Test.** `test_a_glob_is_for_the_names_of_buses` in `tests/scenario/test_misread_tables.py`.

**Cost.** `skerry*`, meant for islands, must be `skerry*/*`.
