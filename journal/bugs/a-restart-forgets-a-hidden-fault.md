# A node forgets a well-hidden fault of its own sensor when it restarts

**Open** in part. The fuzzer found it, and 2 of 600 directed runs had it. With `voltage_error` at 0.005, an ammeter that is 0.2 off can stay within the data sheet. It shows only as a change, and a restart takes the memory of what was usual.

I tried to flag a creep sooner, at 1.5 steps in place of 2.75, so that what is left of a drift after the restart suffices. That passed the case, but failed `test_no_repair_of_a_hidden_fault_is_flagged_late`:
a mended sensor then stays `faulty`. It does nothing for a bias that began while the node was down.

**Fix.** The usual mean is now stored beside the setpoint, in 32 bytes. Such a page has format 2, and pages of format 1 are read as before. A pause or a time at a limit had the same flaw, and has the same mend.

Taking the stored mean as it is would blame healthy nodes: a hidden fault that was mended during the outage would be a creep for good.
So at most 1.75 of the 2.75 steps that make a creep are carried over. The last step covers a sound sensor's noise, whatever the disk holds.

| 200 fresh directed runs of each | failed before | mended | newly broken |
|---|---|---|---|
| a hidden drift across a restart or a pause | 18 | 8 | 0 |
| a hidden fault that is mended around an outage | 18 | 0 | 0 |

Neither had a false alarm. Seven of the ten that are left in the first row have dynamics, and the other three drift fast. An empty disk still forgets.

The test is `test_a_drift_that_the_data_sheet_hides_is_marked_in_time_across_a_restart`, which is an expected failure on an empty disk.
