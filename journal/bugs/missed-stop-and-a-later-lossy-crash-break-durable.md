# A host that missed a `stop`, and then met a scheduled lossy crash, gave a false `broken`

A model that tested the hosts found it, in 5 of about 20 random runs with such crashes. `durable` was broken, and `explain` cried tampering. It came with cutting a run at its stop, and was never released.

The folder has that host's stores as of its own end, after the crash. Both readers allowed for a crash between the log's end and a store's last write.
But a node without its plant writes nothing, so its old or blank store looked like that of the stop.

A store can be later than its last write. `run.json` now says how far such a host ran, and both readers allow for a scheduled loss of the disk up to then.

The test is `test_a_host_that_missed_a_stop_may_have_lost_a_disk_since`. The store of such a node is not checked, as after any other loss of its disk.
