# With numbered buses and `step_s`, a row of data was taken for the header

Found by a model that tested the reading of tables. Under the header `,3`, the row `0,4` drove buses 0 and 4, one step early.
Under the one heading `1`, every value 1 was dropped.

**Cause.** The reader preferred the row with the most distinct cells, and skipped any row equal to the header.

**Fix.** A row of numbers can be the header only if no row above it is as wide or fits. A header of numbers is never taken to
repeat.

**Test.** `test_numbers_that_name_buses_are_not_taken_for_the_header` in `tests/scenario/test_misread_tables.py`.
