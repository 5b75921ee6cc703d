# A host that rejoined quickly was said to have run while it was dead

A model that tested the fixes to `gather` killed a host at a slowdown of 10, and started it again a second later. The run was inconclusive, for rows that never existed.
At any slowdown, each rejoin got a false note.

The fix that names lost rows caused it. It takes a heartbeat for a sign that rounds were run, but a host that rejoins beats for 0.3 s before its first round.

Heartbeats in that lead, after a silence, no longer count. The rule is in the reader, so it holds for stored logs too.
The test is `test_the_heartbeats_that_announce_a_rejoin_are_no_lost_rows`.
