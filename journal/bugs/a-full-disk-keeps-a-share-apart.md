# A converter on a full disk kept its true share apart

The fuzzer found it. The node may not move, and the others restored the voltage instead of matching it. [Most disks being full](most-full-disks-leave-the-mean-off.md) is another bug.

A reading now says that its node is frozen, and the mean yields by up to 0.009 to suit it. A shift that cannot suit them only uses up the tolerance, so it fades where they need over 0.01.
At a small droop the shift leads, as the lift is slow there, and [the old aim held the voltage](../lag-out-of-the-loops.md#the-aim-holds-the-voltage).
Of 60 generated islands with one full disk and a load step, 13 failed with a shift of 0.006, and 4 with 0.009.

The cost is that any liar can claim a full disk, and move the mean by 0.009. Four more that raised their voltages took it to 0.0094, where it had been 0.0066. None of the attacks that I tried passed 0.01, but nothing rules that out.
An ordinary fault that breaks a promise weighs more.

**Open** where the frozen converter needs about all of the tolerance, or a little more. Its share then stays apart, or the mean is still just outside after 200 rounds, which is new.
With a shift of 0.01, even the test that needs nearly all of it failed. Fading three times as steeply parted the share estimates instead.
At a droop of 0.01 a wide gap also still closes too late. Two more mends were tried on rings, stars, chains and trees with a minority of full disks. Neither is kept.

| tried | failed before, and with it | why not |
|---|---|---|
| The lift is as strong as at a droop of 0.03. | 27 and 24 of 296, at droops of 0.01 and 0.02 with unusual sensors, lags or limits | It passes the expected failure below, but share estimates parted on 6 islands where they had on 1. |
| That, and a share's error counts only as far as movers and readings of one date show it, so that the old aim does not hold the voltage. | 93 and 51 of 400, with one or two load steps | A mover beside frozen converters ran up to its rating and stayed there. The mean was restored so soon that the next step overloaded a frozen one. |

The tests are the kept case of this name and those on full disks in `test_control_rest.py`. The expected failures are `test_a_full_disk_that_needs_all_of_the_means_tolerance` and `test_a_wide_gap_to_a_full_disk_closes_in_time_at_a_small_droop`.
