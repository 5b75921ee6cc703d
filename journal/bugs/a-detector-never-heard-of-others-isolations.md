# A detector in Python never heard of others' isolations

A model that tested the connectors noted this. A user's `judge` on a baseline, whose node was off during a lie, trusted the liar for good. `caught` asks it to follow the others' isolations, of which nothing told it.

**Fix.** The controller does for any `judge` of a user's what it did for a program: it leaves such a liar out, and isolates the sender of an authentic malformed datagram. The built-in baselines stay as the literature has them.

**Test.** `test_a_detectors_node_also_leaves_out_a_liar_that_others_isolated`.

A model that tested this let a man in the middle take a value past 1,000. The datagram was then malformed under a good checksum, and its honest sender was isolated. It now keeps its old tag, and is lost as before. The test is `test_no_man_in_the_middle_makes_a_detectors_node_isolate_the_sender`.

The first tester noted that a program lacks its neighbors' limit flags. I built an answer that asks for them, and took it out again: a converter at a limit sends the share that its droop line asks for, so the example raised no alarm in six runs with a trip or a limit. The manual had not said so, and now does.
