# A list in `columns` was refused for a table with a row for each time and meter

Found by a model that tested the reading of tables. The message quoted the list as if it were one name.

**Cause.** Long tables had their own path, which called `str` on the list.

**Fix.** Both layouts give parts, each with its own times, and one function sums them.

**Test.** `test_each_part_of_a_sum_holds_by_itself` in `tests/scenario/test_misread_tables.py`.
