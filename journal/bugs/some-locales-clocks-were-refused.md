# Some locales' clock times were refused, with wrong advice

A tester, a model, left these as leads. `1:00 p.m.`, `1:00 PM` with a narrow space, and `8h00` were refused. The advised formats took "AM" for plain text, or `8h00` for a month and a year. Unix times that a spreadsheet had saved as `1.77241E+09` fell together, and a note blamed `compress`.

**Fix.** The one pattern of a clock knows those spellings. Times that are equal only as rounded are refused, with that cause.

**Tests.** `test_a_clock_is_read_as_each_locale_writes_it` and `test_times_that_a_spreadsheet_has_rounded_together_are_refused`.
