# Times without a year lost their weekdays and their summer time

Found by a model that tested the connectors. `29.02.` was refused too.

**Cause.** They were put into 1900, and `strptime` drops a weekday that has no date.

**Fix.** Weekdays count from Monday, and a table with 29 February gets a leap year. Times among which the zone's clocks change in some year are refused.

**Cost.** Such a table needs its year.

**Test.** `tests/scenario/test_misread_tables.py::test_times_without_a_year_keep_their_days`, and the test after it.
