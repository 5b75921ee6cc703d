# With `step_s`, a row of gaps moved all later loads earlier

Found by a model that tested the reading of tables. A row of empty cells or of `#N/A` cost one step. A row of totals at the end
was read as a load.

**Cause.** The table dropped such rows before the profile counted them.

**Fix.** The table remembers where it skipped a line, and `scenario/steps.py` gives each its step, with a note. An empty line in a
table of one column may be a gap or spacing, so it is refused, as is a labelled row of totals.

**Test.** `test_a_row_without_values_keeps_its_step` in `tests/scenario/test_misread_tables.py`.
