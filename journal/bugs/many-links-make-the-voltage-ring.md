# With many links at each node, the mean voltage rang past round 200

A model that tested the controller found it, on 16 nodes that were all linked, at a droop of 0.1.

The input's weight in the average was fixed. When all estimates lag alike the neighbors pull nowhere, so the voltage estimate trailed by two rounds for each neighbor, inside the voltage loop.
The weight now grows with the neighbors and with the droop, so that the estimate stays about three times as fast as the loop. The lift's gain stops growing at a droop of 0.1.

My first cap was at 0.05. That let the old aim outweigh the lift at steep droops: see [the start-up sag](screened-never-leaves-start-up-sag.md).
Giving the share's estimate the same weight gained nothing in the end, and was left out. The test is `test_many_links`.
