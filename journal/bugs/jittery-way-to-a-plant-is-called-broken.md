# A way to the plant that jittered, or took just under 2.5 rounds, gave a false `broken`

A model that tested the hosts found it, with `--spread --slowdown 1` and 20 to 50 ms for each datagram, or a steady 22 to 24 ms. `agreement` was broken with no measured fault.

The witness of [a slow way](slow-network-between-hosts-breaks-agreement.md) wanted every heartbeat to take over 2.5 rounds. No such limit is right: how much delay a grid bears depends on the grid.
And since the witness failed the run, a lower limit would have failed sound ones.

So the question is now asked the other way round. A grid that is right is right, however slow the way. Only where `agreement` or `safe` fails does the judge look at the 200 rounds before.
If a controller on another host than its plant had an old sample, or a setpoint that was not yet followed, in over 50 of them, the failure is inconclusive and names the cause.
Both are in the tables, so the heartbeats' witness is deleted. A way that is slow in one direction only is now seen too.

The test is `test_a_slow_way_costs_a_verdict_only_if_the_grid_is_wrong`.
The cost: on such a network, a true failure of those two promises is inconclusive too. A way that is late in fewer rounds is not allowed for.
