# `pv_battery` no longer found `PV+Battery`

Found by a model that tested the fixes. The release read that table.

**Cause.** Since [`P+` stopped finding `P-`](a-sign-a-quote-and-a-missing-program.md), signs had to agree even if the name had none.

**Fix.** A name without a sign takes a heading with one, if no other fits.

**Test.** `tests/scenario/test_foreign_tables.py::test_a_name_without_a_sign_finds_the_one_heading_that_has_its_words`.
