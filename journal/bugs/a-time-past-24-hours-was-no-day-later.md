# `"42:00"` was not a day after `"18:00"`

A model that tested grids found it, with a profile that starts at 20:00. A plain time was the next such time, but one past 24:00 was counted from the first midnight, so both fell into one round.

**Fix.** Whole days are added after the next such time has been found, as the manual says. That would have moved `"25:00"` by a day for a profile whose own rows run from 22:00 to 25:00, so there a time still means that row.

**Test.** `test_a_time_of_day_is_the_next_round_that_shows_it`.
