# Healthy readings ran out on long, slow paths, and liars drew the voltage out of `range`

A model that reviewed the controller found it, with links 5 rounds late at 19% loss. A node took the missing nodes for absent, and leaned toward nominal though its piece was a majority.

`test_a_majority_that_is_over_130_rounds_away_looks_like_none` runs the three worlds. `range` and `agreement` do conflict there, so `range` wins.
A missing node now counts toward a majority [for as long as it could be that far away](../range-wins.md#missing-readings). Voltage estimates may then part.
The test is `test_a_majority_that_is_over_130_rounds_away_keeps_the_voltage_in_range`.

Three earlier rules went by how late other readings came. One slow link, or a liar that signs late, set off the first two. The third asked for nodes at every lesser delay, which liars could in principle hide by relaying only those. [So they can now](a-split-island-took-the-missing-for-far.md).

I ran a heartbeat of 50 rounds in place of 80, on chains with links 5 rounds late at 20% loss. At one end, a mean of 1.3 nodes of 17 were missing where 2.0 were, and 48 of 64 where 49 were.
It cannot bring a reading that takes longer than its life, and it broke one kept case, so I did not keep it.

A model that mended the law saw readings starve on a full link. Each newer one of a node went to the end of the queue, behind all that was being sent again. News now goes first, and keeps its place.
The tests are both `test_on_a_full_link_*`. Over 8 congested links a reading takes a mean of 55 rounds where it took 60.
