# Behind a slow way to the plant, any break of `agreement` was inconclusive

It was the known cost of [an earlier fix](jittery-way-to-a-plant-is-called-broken.md). A policy that held the grid 2% low for good got status 3, and so did a false `suspect`.
Only each node's first failure was kept, so a doubt about that one also hid all later ones.

A slow way explains only a grid that settles late. The judge now counts each far controller's turns since the last change: the rounds in which its sample showed its last setpoint.
The doubt ends at 200 turns, and covers only estimates, shares and the mean voltage. Each failure is sorted as it is booked.

The tests are in `test_slow_way_to_a_plant.py`. Those in `test_live_slow_way.py` hold up real datagrams between two hosts, steadily and with jitter, as the tests of the deleted heartbeat witness did on paper.
