# A node held through an overload while a liar kept its only healthy neighbor joining

A model that reviewed the controller found it. The liar claimed records that it never handed over, and the neighbor waited for them after each pause.

A node that was only paused has lost no record. The first mend let it stop waiting once it or a neighbor was near a limit, but on a slow link that news came too late.
It now does not wait at all, just as a node that was cut off does not. On four seeds the liar no longer adds a round outside the limits, where it added up to 30.

A restarted node must still wait, as `durable` asks.

The tests are `test_a_node_sheds_an_overload_while_its_healthy_neighbors_relieve_each_other` and `test_a_dawdler_keeps_no_bus_outside_its_limits_for_longer`.
