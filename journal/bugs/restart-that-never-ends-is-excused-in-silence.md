# A restart that hung on its disk until the run's end was excused in silence

A model that tested live runs found it. A node's syncs hung as it came back from a crash, and it stayed away for 570 rounds. The run gave status 0 with no measured fault, and only the crash's `until` showed it.

It came with [the fix for slow restarts](restart-on-a-slow-disk-is-inconclusive.md), which lets a crash last until the store is open, and was never released.
A last start that has been opening its store for over 10 rounds when the run ends is now a `slow_sync`, which the verdict lists.

The test is `test_a_restart_that_never_ends_is_excused_only_by_its_disk`.
The witness is still the node's own note that it began to open the store, so a hang in the store's code would pass for a slow disk. A slow restart that does end still shows only in the crash's `until`.
