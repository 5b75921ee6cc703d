# Healthy readings run out on long, slow paths, and liars draw the voltage out of `range`

A model that reviewed the controller found it, with links 5 rounds late at 19% loss.

**Open.** With the wait of one flood before any widening toward nominal, the kept attack on a bare majority holds. I ran it on its one seed only. The chain of 64 still breaks. The shorter heartbeat is still untried.

The expected failure is `test_a_majority_that_is_over_130_rounds_away_keeps_the_voltage_in_range`.
