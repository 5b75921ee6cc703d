# A far converter swung an island whose other converters were at a limit

The wide fuzzer found it, with no event and a droop of 0.01. The mean voltage swung by 0.007 every 60 rounds, and the share estimates parted by 0.1.

Converters at a limit set the aim there. The free one has a high gain, to push current through its long line. But no current answers its move toward that aim: it moved only the voltage,
seven times as fast as the others follow, and their asked shares swung the aim back. I first took this for the voltmeters' noise.

What moves only the voltage now has the gain of the converters at a limit: the gap to a neighbor's asked share, and the small part of an error that no neighbor shows. Scaling only the first left the estimates 0.03 apart, and only the second 0.15.

**Open** at that droop with noisy voltmeters, where an asked share's noise alone moves the median. At four times the usual noise the finder's estimates were up to 0.4 apart, and now are 0.006.
Giving the gap to an asked share a third of that gain again changed little.

The mend has a cost, which the wide fuzzer found once in 5,000 runs, with no event. At that droop, a far converter whose neighbors are at a limit needs over 200 rounds to reach the others' share.
With the full gain on the gap to an asked share it is in time, but the test below fails again. The kept case `a-far-converter-among-dark-neighbors-shares-late` is that expected failure.

The test is `test_a_far_converter_supplies_an_island_of_converters_at_a_limit`, an expected failure at either noise. [Steadier asked shares](../steadier-asked-shares.md) has the cause that is left, and a patch.
