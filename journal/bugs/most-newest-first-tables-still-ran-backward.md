# With `step_s`, most tables with the newest row first still ran backward

Found by a model that tested the fixes, with times in AM and PM, across a month's end, and with the repeated autumn hour.

**Cause.** [The first mend](a-table-contradicts-its-keys-in-silence.md) wanted every time to fall, figure by figure. One wrap let the table pass.

**Fix.** It is refused if over two thirds of its first 100 different times fall. A date's parts are tried in each usual order, and a table that never falls in one of them passes.

That refused rising tables in steps of eight hours with AM and PM, or of four weeks with the months' names, as a tester found. Times without a date in figures are now compared only if their words are the same.

**Open in part.** English names of months beside a year are now put into figures first. A falling table whose words change in every row still passes if they are others, as in another language. One case of `test_the_newest_row_may_not_come_first_among_named_months` is expected to fail.

**Cost.** A rising one of days and months without a year, as in `28/01`, is refused if its steps are about a month.

**Test.** `tests/scenario/test_foreign_tables.py::test_the_newest_row_may_not_come_first_although_some_figures_rise`.
