# A write that outlasted its `disk` event by 300 rounds broke `agreement`

A model that fuzzed the control law found it (wide seed 51000291). A disk was slow for 12 rounds, but a write that began then took 300. `durable` forbade the node to move until it landed.

The judge knew that, but counted the quiet from the event's end. So the shares were due in the very round in which the node could first move.

A disk that is too slow to commit now ends the quiet when its last write can have landed. The test is `test_a_write_that_keeps_a_node_from_moving_ends_the_quiet_as_it_lands`.
