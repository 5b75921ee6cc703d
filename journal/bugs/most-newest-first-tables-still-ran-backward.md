# With `step_s`, most tables with the newest row first still ran backward

Found by a model that tested the fixes, with times in AM and PM, across a month's end, and with the repeated autumn hour.

**Cause.** [The first mend](a-table-contradicts-its-keys-in-silence.md) wanted every time to fall, figure by figure. One wrap let the table pass.

**Fix.** It is refused if over two thirds of its first 100 different times fall. A date's parts are tried in each usual order, and a table that never falls in one of them passes.

**Cost.** Names of months are not read, so a rising table in steps of four weeks that has them is refused.

**Test.** `tests/scenario/test_foreign_tables.py::test_the_newest_row_may_not_come_first_although_some_figures_rise`.
