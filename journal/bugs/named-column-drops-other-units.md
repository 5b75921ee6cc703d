# Naming a bus's column dropped another, and made a row of units count for nothing

Found by a model that tested the tables. With `load_kw` named, the loads under `load_w` were lost. Under a named column, 20,000 W became 20,000 kW.

**Cause.** "A named key wins" was applied where nothing competed, and against the file's own statement.

**Fix.** A power in another unit loses only if some row has both. A row of units that gives another key's unit is refused.

**Test.** `tests/scenario/test_plain_tables.py`: `test_a_named_power_beats_another_only_if_a_row_has_both`, `test_a_row_of_units_counts_under_a_named_column`.
