# One broken line sensor, toward a bus without a converter, drove the grid unsafe for good

A model that tested the controller found it. The node believed its far bus to be over 1.05, and pulled its share from 0.68 to −0.40. The others reached their limit, and the bus sank to 0.943.

Nothing can check such a reading: the node does not know its own bus's load, and there is no voltmeter at the far end. But the filter gave it unlimited authority.
With a majority on the board, a far end may now move the share at most 0.2 from the aim, unless the move also restores the mean. So it keeps its full force in a sag.

The test is `test_a_broken_sensor_on_the_line_to_a_plain_bus_moves_only_its_own_share`. That node's share stays 0.2 off. The cost is that a bus behind truly weak lines gets no more help than that either.
