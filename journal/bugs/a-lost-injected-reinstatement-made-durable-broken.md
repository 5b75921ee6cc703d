# An injected reinstatement that was lost with host 0 made `durable` `broken`

A model that tested the operator's tools found it. Host 0 had no TCP, confirmed a `reinstate`, and was destroyed. Its controllers had passed the signed order on, and the others were said to have dropped an isolation "without an order".

Only the logs list injected events. But the stores hold the order, with the operator's signature. `gather` now holds those against the scenario, and one that it lacks sets `unlisted_round`, as two events under one number do. The run is inconclusive.

Doubting every dropped isolation after a lost log was rejected, as it would excuse a real loss. It would also have missed an order from a host's last moments.

The test is `test_a_reinstatement_that_only_the_stores_have_is_named`, and the tester's script passes. It costs one more reading of the stores if a run on many hosts is not complete.
