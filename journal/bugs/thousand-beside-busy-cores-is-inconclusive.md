# 1,000 controllers beside a few busy cores got no verdict at default settings

A model that tested live runs found it, in 4 of 9 runs. Both hours of 1,000 controllers had ended the same way. In a burst, one controller waited 11 rounds for a core. The pacer hears of a gap only when it is over.

The monitor now looks in each round at how far every controller has got. While one is 9 or 10 rounds behind, a round lasts 0.4 s. That gives it 0.8 s more.
The pace then returns by a fifth in each round. No gap is excused, and such a run does not call itself real time. Controllers that are killed or stopped do not count.

Setting the clock back would need no easing off, but a late node could then read a lie from a round that is still to come.

The test is `test_rounds_are_stretched_before_a_gap_grows_too_long`. With 208 controllers and two busy loops on five cores, 2 of 4 runs stretched some rounds, for a mean slowdown of 1.014.
The old code held at that size too, so those runs show the cost and not the cure.

The brake first acted from a gap of 7, which [cost real time for nothing](the-brake-ends-real-time-too-soon.md). The figures above are from then.
