# Six tables with one plain reading were refused

Found by a model that tested the fixes to the reading of tables. New guards against misreading had brought each in.

**Cause.** `Unnamed: 0` was renamed in the file but not in the scenario. A spare resistance column had to be whole. A title with
an empty first cell fitted as well as the header. Whole hours such as `3.00` were doubted as clock times. Underscores hid "of
day", and a zone in brackets was taken for an unknown unit.

**Fix.** Both sides are renamed. A spare column is compared only where it can be read. A named time column beats an index. Dotted
clocks need a minute other than 00. Underscores are spaces, and Unix times are seconds.

**Test.** `test_headings_of_times`, `test_a_spare_column_for_the_resistance_may_have_gaps`,
`test_a_title_that_begins_with_an_empty_cell_is_no_header`, `test_whole_hours_with_decimals_are_hours` in
`tests/scenario/test_plain_tables.py`.
