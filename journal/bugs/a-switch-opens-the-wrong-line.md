# pandapower's switch opened the wrong line, or none

Found by a model that tested the connectors. The lines were saved as Parquet, or with `index_label`, after one had been deleted.

**Cause.** Without a column that has an empty heading, a row's position was taken for its index, and the switches beside it were not looked for.

**Fix.** The index is also read from a column `index`, and from the range in Parquet's metadata. The guess by position is gone: an open switch and a table without an index are refused.

**Test.** `tests/scenario/test_foreign_tables.py::test_a_switch_opens_the_line_of_that_index_however_it_is_saved`, and the next.
