# A node that cannot move keeps its share estimate apart

The fuzzer found it, with full disks on a thin board. `range` forbids the node to follow a piece that liars could have made up.

**Open.** [The two worlds](../range-and-strides.md) were argued and have still not been run. There was no new attempt.

The expected failure is the kept case `full-disks-that-nobody-vouches-for`.
