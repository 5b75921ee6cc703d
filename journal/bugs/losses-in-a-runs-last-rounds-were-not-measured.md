# Losses in a run's last rounds were not measured

Found by a model that tested the [traces of lost datagrams](../measuring-lost-datagrams.md). One controller's port was blocked from round 370 of 400, and `agreement` was falsely `broken`.

**Cause.** A datagram counts as lost once its receiver has listened for 20 more rounds. So only ten of those 30 counted, which is no silence.

**Fix.** Once one is surely lost, those that follow it with no arrival between count too, as long as the receiver was listening when they left.

**Test.** `test_over_ten_losses_in_a_row_are_a_black_hole`.

**The last 20 rounds.** At first no loss that began there was sure, and real runs with a block from round 379, 380 or 381 were still `broken`. We had thought that slow code leaves the same traces. It does not: a slow sender skips the rounds that it misses, so it traces no row of over 10 datagrams, and a slow receiver reads all that has come whenever it does listen.
So a loss is now also sure if its receiver listened for 10 more rounds and got nothing at all on that link. The test is `test_so_are_losses_that_begin_in_the_last_20_rounds`.
