# A column that the scenario named lost to one that was guessed

Found by a model that tested the reading of tables. With `milliohm` named, the resistance still came from `R (ohm)`.

**Cause.** The keys for one quantity were tried in a fixed order.

**Fix.** A named key puts its alternatives out, for resistances, lengths and powers. Two guessed columns must agree within 5%, and
either may fill the other's empty cells.

**Test.** `test_a_named_column_beats_a_usual_one` in `tests/scenario/test_misread_tables.py`.
