# One broken line sensor, toward a bus without a converter, drove the grid unsafe for good

A model that tested the controller found it. The node believed its far bus to be over 1.05, and pulled its share from 0.68 to −0.40. The others reached their limit, and the bus sank to 0.943.

Nothing can check such a reading: the node does not know its own bus's load, and there is no voltmeter at the far end. But the filter gave it unlimited authority.
With a majority on the board, a far end now works the filter only while that harms nobody: the mean is within 0.008 of nominal, and the aim 0.1 under the limit. It keeps its full force where it restores the mean.

My first rule let it move the share 0.2 from the aim. A model that tested the change found an honest far load that the release had kept at 0.954, and that now sat at 0.934 for good.
The two look the same to the node, so a broken sensor still takes its own converter far from the others.
With 0.005 for the mean, that load was helped too late. The 0.008 was [too little as well](far-load-is-left-under-its-limit.md).

The tests are `test_a_broken_sensor_on_the_line_to_a_plain_bus_leaves_the_grid_safe` and `test_a_far_load_gets_all_the_help_that_harms_nobody`.
