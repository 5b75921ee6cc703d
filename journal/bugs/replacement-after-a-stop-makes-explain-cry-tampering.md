# A replacement that joined after a `stop` made `explain` say that the evidence does not stand

A model that tested the hosts found it. One host is destroyed, a second is cut off and misses the stop, and the replacement joins that one. The verdict was right, but `explain` exited with 1, as for an altered store.
A run under random host faults showed it with one fault: a replacement for host 0 came up just after the stop, and its blank stores were called damaged.

`gather` leaves out a start that came after the stop, and left out the restart with `disk=empty` with it. It still took that start's stores, which lack the earlier isolations.
Leaving those out too would be half a fix, as they may lie in the run folder itself.

Such a start on an empty or old disk is now a `restart` fault without an end. The judge already read that as a lost disk, and `explain` now does, also for a start just after the last round.

The tests are `test_a_replacement_after_a_stop_does_not_pass_for_the_disk_that_was_lost` and `test_explain_allows_for_a_host_that_was_lost_or_replaced`.

Two later finds had these causes, and their scripts pass too: a `stop` while a replacement was starting, which voided the verdict, and a run that ended while a replacement's nodes still started in turn.
