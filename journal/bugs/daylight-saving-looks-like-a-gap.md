# Times without a zone lost an hour where daylight saving begins

Found by the model that wrote the table reader, which left it unsolved. The value held through an hour that never was, and all
later rows came an hour late.

**Cause.** Such times were taken for UTC.

**Fix.** If just an hour is missing among even steps, at the moment when the clocks of Europe, North America, Australia or New
Zealand go forward, the table is refused until it has a `timezone`.

**Test.** `test_a_profile_that_reads_in_two_ways_is_refused_with_its_key` in `tests/scenario/test_misread_tables.py`.

**Limit.** Among uneven steps nothing shows that an hour is missing.
