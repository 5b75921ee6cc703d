# Losses in a run's last rounds were not measured

Found by a model that tested the [traces of lost datagrams](../measuring-lost-datagrams.md). One controller's port was blocked from round 370 of 400, and `agreement` was falsely `broken`.

**Cause.** A datagram counts as lost once its receiver has listened for 20 more rounds. So only ten of those 30 counted, which is no silence.

**Fix.** Once one is surely lost, those that follow it with no arrival between count too, as long as the receiver was listening when they left.

**Test.** `test_over_ten_losses_in_a_row_are_a_black_hole`.

**Open.** If the losses begin in the last 20 rounds, none is sure. Datagrams that slow code has held up leave the same traces, and must excuse nothing. `test_so_are_losses_that_begin_in_the_last_20_rounds` is expected to fail.
