# With `step_s` and `bus_column`, a row that was commented out moved that bus's later loads earlier

Found by a model that tested the fixes to the reading of tables. `# shop,50` made every later load of `shop` come a step early.

**Cause.** The earlier fix counted such gaps only in tables with a column for each bus.

**Fix.** A comment keeps its cells, and is a gap for the bus that it names.

**Test.** `test_a_row_that_is_commented_out_is_a_gap_for_its_own_bus` in `tests/scenario/test_plain_tables.py`.
