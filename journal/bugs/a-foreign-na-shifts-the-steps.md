# A spreadsheet's `#N/A` in another language made all later rows come early

Found by a model that tested the connectors. With `step_s`, a row that began with `#N/D`, `#N/B` or `#I/T` took no step.

**Cause.** Only the English and German marks were known, so the others were comments.

**Fix.** The marks of the other languages are cells too, and are refused with their line.

**Test.** `tests/scenario/test_foreign_tables.py::test_a_spreadsheets_error_in_any_language_is_no_comment`.
