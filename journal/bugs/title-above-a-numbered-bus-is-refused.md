# With `step_s`, a title above a header of numbered buses was refused, and no key settled it

Found by a model that tested the fixes to the reading of tables. `Loads` above the heading `1` gave "unknown bus 'Loads'", even with `columns`.

**Cause.** Numbers under a row that could head them were always data.

**Fix.** A header that `columns` names wins. Without that key the file stays refused, and no rule can do better: the lines `Loads`, `1`, `10` are a title
above bus 1 for one user, and a heading above the values 1 and 10 for another. The last release took the first, and so could drive the wrong bus in silence.
Telling a title by its punctuation mends `Loads, kW`, but one word has none.

**Test.** `tests/scenario/test_plain_tables.py::test_a_word_above_a_number_is_a_title_or_a_heading_as_the_scenario_says` reads one file both ways.
