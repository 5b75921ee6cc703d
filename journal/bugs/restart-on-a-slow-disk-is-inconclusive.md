# A restart on a slow disk made the whole run inconclusive

A model that tested live runs found it. A restarted process syncs its store before its first round, and the judge counted it as running from the signal on.

A crash now lasts until the new process has read its store, its program and the orders so far. `events.parquet` has that round. A process that never gets so far still leaves an unexplained gap.
Timing the sync was the other way, but it would have left out slow programs and long lists of orders.

The test is `test_a_crash_lasts_until_a_slow_disk_has_let_the_node_start`.
