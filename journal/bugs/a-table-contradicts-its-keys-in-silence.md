# A table that contradicted its keys was read in silence

A model that tested the connectors saw four such tables. With `step_s`, a bus that lacked one row of a long table had all its later loads a step early, and a table with the newest row first ran backward, although both had a column of times.
`load_kw = "P (MW)"` read megawatts as kilowatts, and `Time (UTC)` beside a `timezone` was read as local time.

A key that the user gave made the reader stop looking at what the table itself says. Now the first three are refused with their cause. In the last the key still wins, with a note, as `unit` does over a profile's heading.

I first meant to take each row's step from the times. But people give `step_s` just because their times cannot be read, as in the repeated autumn hour. So the times are compared only as text and as figures.
A long table without times cannot show which row it lacks.

The tests are the last four of `test_foreign_tables.py`. The cost is that a heading with a wrong unit must be corrected.
