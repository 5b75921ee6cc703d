# Unix times under `timestamp_15min` were read as minutes

Found by a model that tested the fixes to the reading of tables. Only the first row fell within the run. An earlier fix brought it
in.

**Cause.** Any unit's word in the heading was taken for the unit, whatever stood beside it and whatever the values were.

**Fix.** A word after a number is an interval, not a unit. Counts in the range of Unix times are seconds, unless the heading says
milliseconds or they may be dates.

**Test.** `test_headings_of_times` in `tests/scenario/test_plain_tables.py`.
