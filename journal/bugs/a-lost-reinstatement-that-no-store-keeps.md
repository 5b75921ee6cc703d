# A lost reinstatement that no store keeps makes `durable` `broken`

**Open.** A model that tested [the mend for a lost reinstatement](a-lost-injected-reinstatement-made-durable-broken.md) found it. The order was lost with host 0's log, a later one superseded it, and then each of the island's controllers lost its disk. The verdict says that they dropped an isolation "without an order".

That mend, which looks for the order in the stores, was the attempt. Here no store has it, since neighbors hand back only the newest order. The records are then the same as if the controllers had really dropped the isolation.
Doubting each dropped isolation after host 0 has lost rows would mend it, and would hide a true loss in all such runs. It was not done.

The test is `test_a_reinstatement_that_no_log_and_no_store_has_kept_breaks_no_promise`, which is expected to fail.
