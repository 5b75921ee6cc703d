# A node holds through an overload while its only healthy neighbor is joining

A model that reviewed the controller found it. A liar can prolong that joining, or be hijacked just then.

**Open.** There was no new attempt. The node could protect its converter while any neighbor is heard, joining or not.

The expected failure is `test_a_dawdler_keeps_no_bus_outside_its_limits_for_longer`, with `test_a_node_sheds_an_overload_while_its_healthy_neighbors_relieve_each_other`.
