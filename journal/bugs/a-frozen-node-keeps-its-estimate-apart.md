# A node that cannot move keeps its share estimate apart

The fuzzer found it, with full disks on a thin board. `range` forbids the node to follow a piece that liars could have made up.

**Open.** No rule keeps both promises: `test_a_pair_that_is_cut_off_looks_like_a_node_behind_a_liar` runs [the worlds](../range-and-strides.md) in which it sees the same.

The expected failure is the kept case `full-disks-that-nobody-vouches-for`.
