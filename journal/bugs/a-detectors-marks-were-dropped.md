# A detector's marks were dropped

Models that tested agents called an honest neighbor hijacked, and every promise held: on a node whose program screens, and for a neighbor that had been silent for 25 rounds.

**Cause.** Marks came only through the policy's `judge` and `recall`. A program replaces those, and the controller does not call them for a stale neighbor.

**Fix.** Such a node is refused as a detector. Elsewhere the controller asks the agent also where it does not ask the policy. A plug-in's `recall` is still not called for a stale neighbor.

**Test.** `test_a_mark_on_a_neighbor_that_has_long_been_silent_counts_too` and the next.
