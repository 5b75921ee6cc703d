# A Parquet column of durations was read as seconds, whatever its unit

Found by a model that tested the reading of tables. Hours saved by pandas as nanoseconds fell after the run's end.

**Cause.** The cast to text dropped the type's unit.

**Fix.** Durations become seconds as the file is read.

**Test.** `test_parquet_s_durations_bytes_and_lists` in `tests/scenario/test_misread_tables.py`.
