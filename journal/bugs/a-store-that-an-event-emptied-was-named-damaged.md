# A sealed store that a crash event had emptied was named damaged

It was found by reading and then shown in a real run, and a model that tested the operator's tools found it too. Host 0 was killed, gathered and rejoined. A crash event emptied a store, whose disk was full, and the host was killed again. `gather` then called that store damaged, for good.

A sealed store that had changed counted as lost unless it had a later write. Now a crash event that has ended since the sealing, on an old, empty or damaged disk, accounts for it too.

The test is `test_a_sealed_store_that_a_crash_event_has_set_back_since_is_not_lost`. It cost nothing.
