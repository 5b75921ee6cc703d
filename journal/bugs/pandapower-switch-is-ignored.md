# A line that only a pandapower switch opens stayed closed

Found by the model that wrote the table reader, which left it unsolved. A radial feeder was simulated as a ring.

**Cause.** The table of switches was not read.

**Fix.** `switches` names it beside the lines' file. If it lies there unnamed and would change the grid, the scenario is refused
until that key says what to do.

**Test.** `test_pandapower_s_switches_are_followed_or_asked_about` in `tests/scenario/test_misread_tables.py`.

**Limit.** Switches that were not exported beside the lines cannot be known.
