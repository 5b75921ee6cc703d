# A node had a row in the middle of a pause

The checker of a model that tested the core objected once in 192 runs. A host was frozen from round 207 to 222, and a node that `events` had paused from 211 to 223 ran round 222. The verdict was right.

After the freeze the node woke first, and skipped to the present round. Its parent stopped it inside that round, and dated the pause by the last round that the node had finished.
Now a node says that it is skipping before it looks at the clock again, and its parent then dates a pause or a kill by the clock.
A node that gets ready during its pause, as after `fg`, also waits for the pause's end.

The tests are `test_a_late_signal_counts_from_after_the_round_that_its_node_has_skipped_to` and `test_a_node_that_gets_ready_during_a_pause_runs_only_after_it`. It costs nothing in a round that is on time.
