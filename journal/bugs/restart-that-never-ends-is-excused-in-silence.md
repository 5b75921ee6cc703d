# A restart that hung on its disk until the run's end was excused in silence

A model that tested live runs found it. A node's syncs hung as it came back from a crash, and it stayed away for 570 rounds. The run gave status 0 with no measured fault, and only the crash's `until` showed it.

It came with [the fix for slow restarts](restart-on-a-slow-disk-is-inconclusive.md), which lets a crash last until the store is open, and was never released.
A last start that has been opening its store for over 10 rounds when the run ends is now a `slow_sync`, which the verdict lists.

The test is `test_a_restart_that_never_ends_is_excused_only_by_its_disk`.
A slow restart that does end still shows only in the crash's `until`.

## A hang in the store's own code passed for a slow disk

The only witness was the node's note that it had begun to open its store. That code takes no lock and never sleeps, so it can hang only by computing, and a wait for a disk uses no CPU time.
Opening now has the second of CPU time that any round has. The kernel then ends the process, which is a failure of the simulator. `test_a_restart_that_computes_for_ever_is_no_slow_disk` runs both worlds.

A note around each call to the disk would need no budget, but would log several times as much for each restart. The cost of the budget is that a hang passes if the run ends within that second.
