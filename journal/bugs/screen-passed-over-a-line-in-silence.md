# `screen` passed over a logged line in silence

A tester, a model, saw that no test of Ohm's law ran if two loggers were 13 ms apart. Readings of different instants prove nothing, so that is right. But each node had passed its droop line, so the result listed nothing as unchecked. A line whose ammeter reads 0 throughout went the same way.

**Fix.** Each logged line that no test reached is listed, in words and under `unchecked_lines`.

**Test.** `test_a_line_whose_ends_are_never_logged_together_is_listed_as_unchecked`.

**Not done.** Pairing the nearest times would accuse a healthy line at each load step between them.
