# After a rejoin, the feed told of planned faults that never began

A model that tested 0.4.0 killed a host before a short hijack and a short crash, and restarted it after them. The feed had both, and `events` neither. A host that starts tells every planned fault that is due by then.

It now leaves out those that it had to carry out itself, and that were over by its first round. There is no cost.

The test is `test_a_host_that_rejoins_tells_of_no_fault_that_it_was_away_for`.
