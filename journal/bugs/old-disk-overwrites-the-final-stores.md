# A replaced host's old disk put its stale stores over the final ones

A model that tested the hosts found it. For `gather --hosts`, a dead host logs its stores under an incarnation after every round. That made the old disk the successor of the true last start.

Such a record now follows no start, and its stores are only copies. Copies compare by date: the round in which a host logged one, or else its last write.
Dating all of them by their last write would be wrong, because a scheduled crash can leave the final store older than an earlier copy.

The test is `test_an_old_disk_that_comes_back_after_the_end_leaves_the_final_stores`.
I first dropped these records from the history altogether. A live test showed that a host which came back on its own disk then counted as lost, so the record that closes a host's last start still says that it is back.
