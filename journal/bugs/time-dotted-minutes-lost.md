# After an ISO date, 08.15 was read as 08:00:00.15

Found by a model that tested the reading of tables. Of each hour, only the last row was used.

**Cause.** `datetime.fromisoformat` takes any fraction for one of a second.

**Fix.** A fraction after the hour or the minute is refused, with a `time_format` that fits. Looking for more of the kind found
that `08:00-09:00` was read as an offset from UTC; a table whose offsets keep changing is refused too.

**Test.** `test_a_profile_that_reads_in_two_ways_is_refused_with_its_key` in `tests/scenario/test_misread_tables.py`.
