# The example program isolates a node whose sensor is mended

A model that tested the connectors found this, in 0.4.0 too. 12 of its 90 drawn runs with `examples/firmware/screening.c` had a false isolation, and the verdict rightly said so.

The program counted strikes for a broken sensor and for a lie together. After a repair the readings are sound while the estimate is still off, so the old strikes isolate the node at once.

It now counts them apart. A fault lingers while the node's estimate comes back, or while it reads no current or an overload. Six runs with a mended bias had three false isolations each before, and none after.

**What failed.** Counting no lie for 30 rounds after a fault: a second model showed that a dead ammeter still got its node isolated. Keeping the fault for as long as the estimate is far off: a third showed that a liar was then never isolated.

The tests are `test_the_example_isolates_no_node_whose_sensor_is_mended` and the two after it. The example does not check its own sensors, so a dead ammeter still breaks `safe`.
