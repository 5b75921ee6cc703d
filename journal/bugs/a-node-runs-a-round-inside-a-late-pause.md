# A node had a row in the middle of a pause

The checker of a model that tested the core objected once in 192 runs. A host was frozen from round 207 to 222, and a node that `events` had paused from 211 to 223 ran round 222. The verdict was right.

After the freeze the node woke first, and skipped to the present round. Its parent stopped it inside that round, and dated the pause by the last round that the node had finished.
Now a node says that it is skipping before it looks at the clock again, and its parent then dates the pause by the clock.

The test is `test_a_late_pause_begins_after_the_round_that_its_node_has_skipped_to`. It costs nothing in a round that is on time.
