# One skipped round began the judge's count for `hold` and `stale` anew

A model that tested a change to the controller found a node that held only after 27 rounds, with the verdict `held`. That change was undone, but the judge had missed it.

The judge counted silence only since the observer's last gap. A node that skipped one round in every 19 was never due.
It now counts the rounds of the silence in which the observer ran, since it last started afresh. Across a gap it looks back 200 rounds, so that no seam between chunks matters.

The test is `test_a_pause_of_the_cut_off_node_only_stops_the_clock`. It costs nothing that was measured. The outside checker was not changed.
