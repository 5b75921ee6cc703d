# Any `multiply` silenced the check of a heading's unit

Seen by a model that tested the tables. `P (W)` with `multiply = 1.2` was read as kW, and `P (kW)` as multiples.

**Cause.** `multiply` is the manual's way to convert, so it was always taken for that.

**Fix.** It counts as converting only if it is nearer, by ratio, to the step between the two units than to 1. Power becomes a multiple only with `unit = "scale"`.

**Test.** `tests/scenario/test_plain_tables.py`: `test_multiply_does_not_hide_the_unit_of_a_heading`, `test_multiply_converts_the_unit_of_a_heading`.
