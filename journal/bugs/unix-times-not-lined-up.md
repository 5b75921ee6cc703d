# Two tables with Unix times were shifted against each other in silence

Found by a model that tested the reading of tables. A logger that began two hours later was moved to round 0.

**Cause.** Counted times were left out of the comparison of first rows.

**Fix.** They are compared like dates, and the refusal gives each table's `start` in its own unit. Tables with different kinds of
time get a note.

**Test.** `test_counted_times_that_begin_apart_are_lined_up_or_refused` in `tests/scenario/test_misread_tables.py`.
