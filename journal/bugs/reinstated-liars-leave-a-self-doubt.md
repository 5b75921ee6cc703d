# A healthy node was `faulty` for one more round after the liars beside it were reinstated

A model that tested the judge found it. Two spoofing far ends had outvoted the node. The orders dropped its doubts of them, but its doubt of itself was worked out only later in the round, and went out under the new keys.

An order now ends both at once. The test is `test_a_node_stops_doubting_itself_as_the_liars_beside_it_are_reinstated`.
