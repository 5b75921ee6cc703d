# A converter on a full disk kept its true share apart

The fuzzer found it. The node may not move, and the others restored the voltage instead of matching it.

**Open.** Most of it is mended. A reading now says that its node is frozen, and the mean yields by up to 0.006 to suit it. Of 100 islands with one full disk and a load step, 16 failed and 3 do.
Any liar can claim a full disk, so one liar can now move the mean that far. With the 0.004 that several can add, that is the whole tolerance. A shift of 0.008 mended no more of the 100.
A shift that could not suit them only used up the tolerance, so it fades where they need over 0.01.
The shift alone was too slow on small islands, as [the old aim held the voltage](../lag-out-of-the-loops.md#the-aim-holds-the-voltage).

A share still stays apart if it needs a mean between 0.006 and 0.01 off. And where most converters are frozen, they set the aim, so the rest do not restore the mean. I made no attempt at that.

The tests are the kept case of this name, `test_the_mean_yields_to_suit_a_converter_on_a_full_disk` and `test_liars_on_full_disks_keep_the_mean_within_its_tolerance`.
The expected failures are `test_a_full_disk_that_needs_nearly_all_of_the_means_tolerance` and `test_the_mean_is_restored_although_most_disks_are_full`.
