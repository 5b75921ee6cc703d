# `both_ways` dropped the relay of one end

A model that tested users' tables found it. Of a line's two rows, the one whose buses were in alphabetical order was kept. If only the other had `max_a`, the line had no breaker, and an overload was `held`.

**Fix.** The two rows are merged, and refused if they give different values.

**Test.** `test_a_line_in_both_directions_has_the_relay_of_either_end`.
