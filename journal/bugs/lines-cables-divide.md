# A column `cables` divided each resistance, unasked

Found by a model that tested the reading of tables. Where it counted a circuit's two conductors, every voltage drop was halved.

**Cause.** `cables` and `circuits` were undocumented spellings of `parallel`.

**Fix.** The guess is gone. Just ignoring the column would double the resistance for those who meant it, so a table with such a
column is refused until `parallel` or `ignore` names it.

**Test.** `test_only_parallel_divides_a_resistance` in `tests/scenario/test_misread_tables.py`.
