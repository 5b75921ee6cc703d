# Two hosts can each confirm an event, and the two conflict (open)

It is a known issue of [the design](../event-identity.md). A hijack and a reinstatement of one node get the same round on two sides of a partition. Both are confirmed and obeyed, and the run is inconclusive.

Neither side can tell that world from one in which the other side is dead, where its event must be taken. Only a majority could refuse one, and two hosts of four would then take no event. No mend was built. Without a partition, two events that cross within one round trip conflict in the same way. A lock across the hosts could prevent that.

The expected failure is `test_of_two_events_that_conflict_across_a_partition_one_is_refused`.
