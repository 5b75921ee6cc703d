# One round outside the assumptions switched `caught` off for a liar for good

A model that tested the verdict broke a line sensor elsewhere for one round, inside a liar's deadline. Nobody isolated the liar in 889 further rounds, and the
verdict was `not_exercised`, judged in 99.9%.

The one duty that began at the first lie was excused, and none began when the assumptions returned.

Such rounds now only stop the duty's clock: see [the design](../duties.md). A duty that would be overdue but for them is still listed as excused.
The tests are `test_a_gap_of_one_round_stops_the_clock_for_one_round` and `test_a_duty_that_never_falls_due_inside_the_assumptions_is_a_named_excuse`
in `tests/judge/test_duties.py`.
