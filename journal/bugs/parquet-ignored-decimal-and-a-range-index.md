# Parquet ignored `decimal` for text, and lost an evenly spaced index

Found by a model that tested the connectors. `1.200` W with `decimal = ","` was read as 1.2 W. The model that mended it found the reverse: a line's float of 1.125 ohm was read as 1,125.

**Cause.** The rule for the decimal mark followed the file's format, not the column's type. pandas keeps a `RangeIndex` in the metadata alone.

**Fix.** `decimal` is that of text, and only of text. A named `RangeIndex` is a column, and an unnamed one is if a key asks for `""`.

**Test.** In `tests/scenario/test_foreign_tables.py`, `test_a_decimal_mark_is_that_of_parquets_text` and the two tests after it.
