# With `time_format = "%M:%S"`, minute 24 was read as the next day

Found by a model that tested the fixes to the reading of tables. The table was refused, or its last row dropped. An earlier fix
brought it in.

**Cause.** `24:00` was rewritten before the format was tried.

**Fix.** The text is tried as it stands first.

**Test.** `test_even_steps_lack_no_hour_and_gain_no_day` in `tests/scenario/test_plain_tables.py`.
