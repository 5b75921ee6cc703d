# A large island that split had its voltage estimates apart

A model that fuzzed the law found three such runs in 1,600, all with liars, before any release. None was needed: of 120 islands of 36 to 64 with a quarter to a half cut off or down, 5 broke `agreement`.

A reading from over 15 links away may never come in time. So in a large island [any missing node counted as a far member](../range-wins.md#missing-readings) of a healthy majority, and no estimate could go toward nominal.
But the way to a far member leads through nearer ones, whose readings come late. A missing node now counts only if it need be no more than a flood slower than the slowest that is heard, or other missing nodes bridge the gap.

None of the 120 now fails, nor do the three. `range` held in 60 slow chains with a liar, and in 24 bare majorities on slow links.
In principle, liars with shortcuts could hasten every near reading and withhold the far ones, and so draw an estimate toward nominal. I did not build that attack.

The tests are the kept case `half-of-a-large-island-is-down` and `test_a_majority_can_lack_only_nodes_that_are_far`.
