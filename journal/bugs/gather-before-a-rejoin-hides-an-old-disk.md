# A `gather` before a rejoin hid an outdated disk, and the run was called `broken`

A model that tested the hosts restored one from a snapshot, ran `gather --hosts` on it, and rejoined. The restart was `disk=keep`, and `durable` was broken. So it was after a snapshot under a second old that missed one commit.

[The first fix](rejoin-on-an-old-disk-is-called-broken.md) took the number of log segments on a disk for the age of its stores, with a second to spare. `gather` had fetched the segments back.

The stores now date themselves. Each drive puts the date of its last synced write in its status page, and every segment carries those dates. A host that rejoins logs the dates that it finds, and its disk is old if any is earlier.
The dates are the simulator's, so a controller that reports a commit without making one gains nothing.

The tests are `test_a_disk_is_old_if_it_missed_the_end_of_the_life_before` and `test_a_restart_on_an_outdated_disk_is_measured_as_one`.
It costs 32 bytes of log a second for each controller. A host whose log's disk lags is no longer called old.
