# A gap in one of several summed columns threw away the others' readings

Found by a model that tested the reading of tables. A 60 kW oven vanished while the lights' meter had a gap.

**Cause.** The columns were summed with their NaNs, and the gaps filled afterwards.

**Fix.** Each part holds its own value, and then they are summed. One that begins late counts as 0 until then, with a note.

**Test.** `test_each_part_of_a_sum_holds_by_itself` in `tests/scenario/test_misread_tables.py`.
