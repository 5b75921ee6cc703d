# With `step_s`, a title above a header of numbered buses is refused if it is as wide as the header

Found by a model that tested the fixes to the reading of tables. `Loads` above the heading `1` gives "unknown bus 'Loads'".

**Open.** The file reads in two ways: a title and the bus `1`, or the heading `Loads` and the value 1. The reader used to take the
first, and so could drive the wrong bus in silence. Telling a title by its punctuation mended `Loads, kW`, but one word has none.
The message says to begin the title with `#`.

**Test.** The strict xfail of `test_a_title_above_numbered_buses` in `tests/scenario/test_plain_tables.py`.
