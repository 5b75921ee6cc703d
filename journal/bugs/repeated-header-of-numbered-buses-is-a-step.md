# With `step_s`, a repeated header of numbered buses was read as values

Seen by a model that tested the tables. Where two files were joined, buses 1 and 2 drew 1 and 2 kW for a step, and all later loads came late.

**Cause.** The last release dropped any row that was like the header, true values too. The first fix kept them all.

**Fix.** It reads in two ways, so it is refused: delete it, or write `1.0`. In a table of one column a value often equals the heading, so there it is a step, with a note.

**Test.** `tests/scenario/test_plain_tables.py`: `test_a_header_of_numbered_buses_that_comes_again_is_no_step`, `test_one_value_that_equals_its_heading_is_a_step_with_a_note`.
