# Healthy readings ran out on long, slow paths, and liars drew the voltage out of `range`

A model that reviewed the controller found it, with links 5 rounds late at 19% loss. A node took the missing nodes for absent, and leaned toward nominal though its piece was a majority.

`test_a_majority_that_is_over_130_rounds_away_looks_like_none` runs the three worlds. `range` and `agreement` do conflict there, so `range` wins.
Once a reading comes over 100 rounds late, and the board has nodes at every lesser delay, all missing nodes count as awaited. Voltage estimates may then part.
The test is `test_a_majority_that_is_over_130_rounds_away_keeps_the_voltage_in_range`.

My first rule went by lateness alone, and the second by a few steps of it. One slow link, or a liar that signs late, set those off, and the second parted the estimates in 6 of 1,212 fuzzed runs.
The shorter heartbeat was not run: it cannot bring a reading that takes longer than its life.

**Open** in part. A model that mended the law saw readings starve on a congested link, since `Flooding._accept` puts each newer one of an origin at the end of the queue, and saw `range` break on other seeds of the bare majority's test.
Seeds 1 to 60 of that test hold at 87b3346, so no test shows it. Untried: keep an unsent origin's place.
