# A node holds through an overload while its only healthy neighbor is joining

**Open.** A model that reviewed the controller found it. A liar can prolong that joining, by claiming records that it never hands over.

A node that was only paused has lost no record. So it no longer waits for any while it or a neighbor is near a limit.
That mends `test_a_node_sheds_an_overload_while_its_healthy_neighbors_relieve_each_other`.

It does not mend `test_a_dawdler_keeps_no_bus_outside_its_limits_for_longer`, the xfail. There the overload begins after the neighbor has woken, and on a slow link.
A restarted node must still wait, as `durable` asks, and `hold` forbids steering by a neighbor that is marked `stale`.
