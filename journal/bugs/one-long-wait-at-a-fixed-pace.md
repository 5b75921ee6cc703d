# At a fixed pace, one wait of 11 rounds for a core makes a run inconclusive

The benchmark showed it, with 1,000 controllers on 12 cores at `--slowdown 1`, and so did 2 of 28 runs on many machines at a slowdown that was set by hand.

**Open.** [Stretching rounds](thousand-beside-busy-cores-is-inconclusive.md) is not possible under `--slowdown` or on many hosts. The kernel's count of the wait is no witness, since a policy that burns CPU on other nodes gives the same count.
A true one would be the time that other programs took from the run's cores in those rounds. That was not built.

`test_at_a_fixed_pace_one_long_wait_for_a_core_costs_no_verdict` is expected to fail.
