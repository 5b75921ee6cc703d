# `0, 100, 200` under `time` were taken for seconds

Found by the model that wrote the table reader, which left it unsolved. With `time_format = "%H%M"`, `100` was ten o'clock.

**Cause.** Only a leading zero raised the doubt, and `strptime` takes two digits for the hour where it can.

**Fix.** Counts that are even steps or quarter-hours on a clock, and are not whole minutes as seconds, are refused until
`time_unit` or `time_format` settles it. Such times are padded with zeros before they are parsed.

**Test.** `test_a_profile_that_reads_in_two_ways_is_refused_with_its_key` in `tests/scenario/test_misread_tables.py`.
