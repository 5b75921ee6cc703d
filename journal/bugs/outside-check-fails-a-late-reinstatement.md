# The outside check called an isolation lost after an order that reached one host late

A model that tested the operator's tools found it, with a `reinstate` during a partition. The verdict was right.

An order's row has the round in which the last node had it, and the check let nobody obey before that. It now lets them from the round in which the order was due.

The test is `test_an_order_that_reached_some_nodes_late_lost_no_isolation`.

It also objected to a node that restarted while its plant was away, and so had no setpoint yet. Random live runs showed that. The test is the next one.
