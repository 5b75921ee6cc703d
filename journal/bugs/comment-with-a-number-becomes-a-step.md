# With `step_s`, a comment that held a number delayed all later loads

Found by a model that tested the fixes to the reading of tables. `# meter swapped on 3 June, 2026` was taken for a row. An earlier
fix brought it in.

**Cause.** Any comment with enough cells and one number counted as a row that was commented out.

**Fix.** It must also have no words where the next row has a number or a time. In a table of one column, a comment above the first
row is no step, and gets a note.

**Test.** `test_a_comment_with_a_number_is_no_step` in `tests/scenario/test_plain_tables.py`.

**Cost.** A comment that looks just like a row, such as `# 2026` between the rows of one column, is still a gap, with a note.
