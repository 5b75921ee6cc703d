# A gap mark in a single-precision Parquet column became 100 kW of generation

Found by a model that tested the tables. It also saw pandas' periods of 15 minutes read as 15 seconds.

**Cause.** -99.9 in single precision is not the -99.9 of `missing`. Periods are stored as whole numbers.

**Fix.** A mark matches in either precision. Periods are refused as times, and the message offers `step_s`.

**Test.** `tests/scenario/test_plain_tables.py`: `test_a_gap_mark_in_single_precision_is_one`, `test_periods_are_not_taken_for_seconds`.
