# A cut-off host carried a lagging cell far past its stop

Found by a model that tested the fix which lets no stop take back a round. It was never released. A cell was 20 s behind, and one of its hosts was cut off. `stop` said 350 rounds. The run had 2,268, and was `broken` by a load step that came long after the order.

**Cause.** The cell lasted until the order's round, which is a round of the wall clock. In a cell that lags, that lies as far ahead as the lag.

**Fix.** Each log's changes of pace tell where its host was at that time, and the cell lasts until the furthest of those. A log with a hole may lack such changes, so the wall clock's round stands for it. A log's start now has the length of a round, and the order's round is no longer cut to the run's length, since it stands for a time.

**Test.** `test_a_host_that_missed_a_stop_counts_only_as_far_as_it_was_by_then`.

The run can still be longer than `stop` says, by what the cut-off host was ahead when the order was due. An order is due 0.6 s after it is given, and a host that catches up runs 120 rounds in that time.
In two seeds of a campaign of faults that added 90 and 100 rounds. The plant had ended, an event fell in them, and the runs were inconclusive.

This mend could take back confirmed rounds, as a live test showed once: `stop` said 361, and the run had 360. A host names its end when it hears the order, and one that is then held up is short of that end when the order is due.
A host that obeyed now counts for as much as the order's lead beyond that. `test_a_host_that_was_held_up_after_it_obeyed_keeps_the_rounds_that_it_confirmed` forces the timing.
