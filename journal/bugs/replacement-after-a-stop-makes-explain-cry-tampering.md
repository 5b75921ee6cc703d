# A replacement that joins after a `stop` makes `explain` say that the evidence does not stand

**Open.** No fix was tried. A model that tested the hosts found it. One host is destroyed, a second is cut off and misses the stop, and the replacement joins that one. The verdict is right, but `explain` exits with 1, as for an altered store.

`gather` leaves out a start that came after the stop, and with it the restart with `disk=empty`. It still takes that start's stores, which lack the earlier isolations.
Leaving them out of the log's copies would be half a fix, as the replacement's own folder has them too. The folder needs to record that the disk was changed after the end.

The strict xfail is `test_a_replacement_after_a_stop_does_not_pass_for_the_disk_that_was_lost`.
