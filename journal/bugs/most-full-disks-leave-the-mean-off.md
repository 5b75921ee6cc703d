# Where most disks are full, the mean voltage stays off

**Open.** The fuzzer found it. The frozen converters are the median, so the rest follow them, and after a load step the mean rests up to about 0.02 off.

7d2c0f7 let the rest steer to their own median where no shift of the mean could suit the frozen ones. A model that tested it found two new faults, and it is undone.

- To lower the mean, the few that can move must absorb current, which the frozen converters next to them supply. On a feeder one carried 1.03 of its rating for good.
- Whether a shift suits depends on the lines' drops, which the movers change. So the rule switched on and off, and swung their shares by up to 0.3.

| 185 loaded rings, stars, chains and trees with most disks full and a load step | a05139e | with that rule |
|---|---|---|
| failed | 73 | 19 |
| unsafe | 4 | 5 |
| a share moved by over 0.03 in the last 150 rounds | 4 | 9 |

The rule also broke the kept case `three-full-disks-on-a-thin-board` on 24 of 24 seeds, against 3.
A second try had no switch: each mover left its frozen neighbors out when it compared shares, so that the lift outweighed the aim. Of 100 islands with two load steps, 46 failed where 56 had, but 3 were unsafe where 1 had been.
A frozen converter is at its old share whenever the mean is at nominal, however light the load, so the next step finds it with no room. An unsafe grid is worse than a mean that is off.

The tests are `test_the_few_that_can_move_overload_no_converter_on_a_full_disk` and `test_the_few_that_can_move_come_to_rest_beside_full_disks`.
The expected failure is `test_the_mean_is_restored_although_most_disks_are_full`.
