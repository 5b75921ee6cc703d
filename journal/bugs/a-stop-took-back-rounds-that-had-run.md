# A stop took back rounds that had run, and a broken run was `held`

A model that tested 0.4.0 froze host 0 of a spread run, and gave `stop` on another host. That confirmed 1,379 rounds. Host 0 woke, and ended 50 rounds after its freeze. The verdict was `held` after 459 rounds, without the break of round 870 or an announced isolation.

Gathering ended a cell at the first round in which host 0 had obeyed, and no log said when the order was given. The same cause fits the `stop` that printed a later round than the verdict had, just after a partition.

The last segment now has the order's round, which no host can have reached when it was given. A cell ends no sooner than that round, or than its longest log. The host that was behind counts as having left.
Ending at the last host that obeyed was the other choice. It would keep any number of rounds that a cut-off host ran after the order, with all the others absent.

The cost is one optional field in the log. Logs of 0.4.0 lack it, and end where they did.

The tests are `test_a_host_0_that_is_behind_takes_back_no_round_from_before_the_order` and `test_an_announced_isolation_outlasts_a_stop_that_host_0_hears_far_behind`.
