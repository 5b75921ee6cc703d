# Rows whose id was `#1` were left out if another row had no `#`

Found by a model that tested the fixes to the reading of tables. The run had half of its load, and a note. [An earlier
fix](commented-out-row-is-read.md) brought it in.

**Cause.** Such rows were data only if all rows began so.

**Fix.** `#` before a digit is a number sign, unless other rows begin with a digit, where it could comment one of them out. A
refusal would have been simpler, but would have stopped files that used to load rightly.

**Test.** `test_a_number_sign_among_words_begins_an_id` in `tests/scenario/test_plain_tables.py`.

**Cost.** An id such as `#T1` among others without `#` is still a comment, with a note, unless it is in quotes.
