# A daily profile was refused for lacking an hour of daylight saving

Found by a model that tested the fixes to the reading of tables. It hit any even steps of four hours or more. An earlier fix
brought it in.

**Cause.** A step less an hour had to be within a quarter of its neighbor, which every long step is.

**Fix.** It must also be within a quarter of an hour.

**Test.** `test_even_steps_lack_no_hour_and_gain_no_day` in `tests/scenario/test_plain_tables.py`.
