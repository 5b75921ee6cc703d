# A node that started while its plant was away isolated nobody

A model that tested runs on two hosts found it. The node had proof against a liar, but held it `suspect`, "waiting for the disk", for 310 rounds on an idle disk.

An isolation takes effect once it is stored, and every commit waited for a setpoint. A new life takes that from its first sample. Records now go to the store alone, which keeps the setpoint that it has.
Such a commit does not count as the life's first, or a node whose disk then filled would fall back on an old setpoint.

The test is `test_a_node_that_has_had_no_sample_still_isolates_a_liar`.
