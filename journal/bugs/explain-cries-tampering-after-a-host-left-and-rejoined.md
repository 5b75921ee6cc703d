# `explain` cried tampering if a host had left and rejoined, and only its first log was there

A model that tested the operator's tools found it. The store of round 80 was said to lack an isolation of round 502.

The stores that a host logged as it left counted as final. Now only those of the run's last round do, and others are compared as of their own round.

The test is `test_the_stores_of_a_host_that_left_before_the_end_are_not_final`.

That first hid a store that had lost an isolation before its host left, as a lost write takes the store's own date back too. A model that tested the fix found it.
`run.json` now has the round in which a host `left`, and its stores must hold all from before. The test is `test_a_store_must_hold_what_was_synced_before_its_host_left`.
