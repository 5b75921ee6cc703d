# Times such as 01.00 settled the decimal mark, so 25.000 W became 25 W

Found by a model that tested the reading of tables. Loads came out a thousand times too small. A tab-separated `1.200` was read as
1.2 with no evidence at all.

**Cause.** The mark was learned from every column, and a point was assumed under any separator but a semicolon.

**Fix.** Only the columns that are read as quantities settle the mark, and a point is assumed only among commas.

**Test.** `test_a_profile_that_reads_in_two_ways_is_refused_with_its_key` in `tests/scenario/test_misread_tables.py`.

**Cost.** A file with tabs or `|` whose only fractions look like `1.200` needs `decimal`.
