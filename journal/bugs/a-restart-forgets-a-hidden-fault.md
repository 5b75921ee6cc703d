# A node forgets a well-hidden fault of its own sensor when it restarts

**Open.** The fuzzer found it, and 2 of 600 directed runs had it. With `voltage_error` at 0.005, an ammeter that is 0.2 off can stay within the data sheet. It shows only as a change, and a restart takes the memory of what was usual.

I tried to flag a creep sooner, at 1.5 steps in place of 2.75, so that what is left of a drift after the restart suffices. That passed the case, but failed `test_no_repair_of_a_hidden_fault_is_flagged_late`:
a mended sensor then stays `faulty`. It does nothing for a bias that began while the node was down.
Keeping the usual mean in the store could help where the disk survives. That changes the store's format, and was not built.

The xfail is `test_a_drift_that_the_data_sheet_hides_is_marked_in_time_across_a_restart`.
