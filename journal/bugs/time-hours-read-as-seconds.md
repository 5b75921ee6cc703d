# A column headed "Time (hours)" was read as seconds

Found by a model that tested the reading of tables. The whole table fell into round 0, with no note. So did fractions of a day.
`all (%)` was read as multiples, and a column `P (kW)` too.

**Cause.** Only a few exact headings had a unit, and rows that shared a round were dropped in silence.

**Fix.** A unit is looked for among the heading's words, and in a row of units. Rows that are passed over get a note. Counts that
nothing calls seconds are refused if, as seconds, they are squeezed into under ten rounds. A column of values whose heading states
a unit needs `unit` or `multiply`.

**Test.** `test_a_profile_that_reads_in_two_ways_is_refused_with_its_key` in `tests/scenario/test_misread_tables.py`.
