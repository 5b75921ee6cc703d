# A Parquet profile with a column of bytes ended in a traceback

Found by a model that tested the reading of tables. A column of lists was refused even under `ignore`.

**Cause.** Every column was cast to text to see whether it held numbers.

**Fix.** A column that has no text is ignored with a note, and refused only if it is asked for.

**Test.** `test_parquet_s_durations_bytes_and_lists` in `tests/scenario/test_misread_tables.py`.
