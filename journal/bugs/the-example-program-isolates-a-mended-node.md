# The example program isolates a node whose sensor is mended

A model that tested the connectors found this, in 0.4.0 too. 12 of its 90 drawn runs with `examples/firmware/screening.c` had a false isolation, and the verdict rightly said so.

The program counted strikes for a broken sensor and for a lie together. After a repair the readings are sound while the estimate is still off, so the old strikes isolate the node at once.

It now counts them apart, and counts no lie for 30 rounds after a fault. Six runs with a mended bias had three false isolations each before, and none after. The test is `test_the_example_isolates_no_node_whose_sensor_is_mended`.

Another model found that a dead ammeter still got its node isolated. A node that is marked `faulty` now stays so while its estimate is far off. The test is `test_nor_one_whose_ammeter_is_dead`.
