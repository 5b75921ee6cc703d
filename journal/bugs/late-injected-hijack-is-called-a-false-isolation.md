# A hijack that came late was recorded a round after its first lie

A model that tested the hosts found it. The host logged the next whole round, but a node whose turn was still to come obeyed in the present one. An isolation in that round counted as false.

Each node and plant now logs the round in which it read an order. The test is `test_a_node_whose_turn_was_still_to_come_obeyed_before_its_host_says`.
