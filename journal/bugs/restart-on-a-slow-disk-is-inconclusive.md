# A restart on a slow disk made the whole run inconclusive

A model that tested live runs found it. A restarted process syncs its store before its first round, and the judge counted it as running from the signal on.

A crash now lasts until the new process has read its store, its program and the orders so far. `events.parquet` has that round. If the run ends first, the crash lasts to its end, provided that the process was still opening its store. The first fix missed that, and 3 of 104 random runs showed it. A policy that hangs at its start still leaves an unexplained gap.
Timing the sync was the other way, but it would have left out slow programs and long lists of orders.

The tests are `test_a_crash_lasts_until_a_slow_disk_has_let_the_node_start` and `test_a_restart_that_never_ends_is_excused_only_by_its_disk`.
