# A row that was commented out as `#east,hill` was read as data

Found by a model that tested the reading of tables. A table of links was refused for an unknown bus `#east`. In a table of buses
the row became a bus.

**Cause.** `#` began a comment only before a space, so that `#1` could name a bus.

**Fix.** A row that begins with `#` is a comment, with a note if it looks like a row. It is data only if its first cell is a known
name, is in quotes, or is a spreadsheet's error such as `#N/A`, or if all rows begin so.

**Test.** `test_a_row_that_is_commented_out_is_skipped_and_a_quoted_name_is_not` in `tests/scenario/test_misread_tables.py`.

**Cost.** A table of buses in which only some names begin with `#` needs quotes around them,
[unless a digit follows](rows-with-a-hash-id-are-dropped.md).
