# With `--spread`, a hung plant was laid to the monitor

A model that checked the release had a user's plant hang in round 99. The run rightly ended with 3, but said that "the monitor stopped after 98 rounds", in 5 of 5 runs. Without `--spread` it names the plant. 0.4.0 does the same.

**Cause.** The launcher named whichever process had done the fewest rounds. In a spread cell, the monitor counts a round behind the plant that it is waiting for.

**Fix.** The counts alone cannot tell, since the plants also wait for a monitor that is stopped. But a monitor runs no code of the user's. So it is named only if the kernel says that it is stopped, or if its host has no plant.

**Tests.** `test_so_does_one_that_hangs_in_a_spread_cell` and `test_a_monitor_that_is_a_round_behind_is_named_only_if_it_is_stopped`. They replace an xfail that gave only the counts.

## A monitor that is stopped alone can keep the run from ending

I tried that as the opposite case, with SIGSTOP to the monitor of one of two spread hosts. The other ran its 5,000 rounds, and neither command had ended 20 s later, both before the fix and after it.
The monitor's page still says that time is waiting for the other host, so its launcher never finds it overdue. Only a signal to that one process does this, and I made no attempt.

**Mended since.** The launcher no longer believes the page of a monitor that the kernel shows as stopped, so the run fails after `--wait` and names it. `test_a_monitor_that_is_a_round_behind_is_named_only_if_it_is_stopped` checks that.
