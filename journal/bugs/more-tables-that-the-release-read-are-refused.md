# Three more tables with one plain reading were refused

Found by a model that tested the fixes to the reading of tables. They had the title `Loads, kW` above numbered buses, a
`switch.csv` of another kind beside them, or a first bus `s` with dashes. Earlier fixes brought them in.

**Cause.** Numbers under a row of the same width were data. Any `switch.csv` had to be pandapower's. A unit of time was looked for
in every column.

**Fix.** A comma before a space does not count toward that width. A file that the scenario does not name is passed over, with a
note, if it has other columns. Only a time column has a unit of time. A closed switch to an unknown bus, which was dropped in
silence, gets a note too. [One kind of title is still refused](title-above-a-numbered-bus-is-refused.md).

**Test.** `test_a_title_above_numbered_buses`, `test_switches_that_cannot_be_followed_are_mentioned`,
`test_a_first_bus_named_like_a_unit_is_a_bus` in `tests/scenario/test_plain_tables.py`.
