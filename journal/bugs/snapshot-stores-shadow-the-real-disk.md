# The stores of a host's old snapshot kept those of its real disk out

A model that tested the operator's tools found it. `gather --hosts` was given on a snapshot, and later on the recovered disk. The folder kept the old stores.

Both disks logged their stores under one key, and the first copy of a key stands. The key now holds a checksum of the stores. So a store that is altered after a sealing can be logged too, and such a copy is not taken.

The tests are `test_a_snapshots_stores_do_not_shadow_those_of_the_disk` and `test_logging_an_altered_store_does_not_seal_it`. Each disk that differs adds a segment to the log.
