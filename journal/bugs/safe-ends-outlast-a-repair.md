# Safe ends outlast the repair of a broken majority

**Open, and no rule can mend it** for a piece of several nodes. It showed when the judge's exception [`mended_readings`](../mended-readings.md) was narrowed to what two worlds force.

Most of an island's sensors are broken, which is outside the assumptions, and a healthy chain of four has to follow them. In one round they are mended, their loads fall, and the chain is cut off.
The chain's estimates must be back in range within 45 rounds. But a node keeps a reading for 130 rounds, and the safe ends that it backed for up to 190 from its date. So the verdict says that `range` is broken.

`experiments/mended_sensors.py`, which draws repairs without a cut, found no such run in 350.

The chain [cannot tell the cut](../mended-readings.md#a-short-piece-that-is-cut-off) from a lossy link to a node that skips rounds, and there `agreement` forbids it to leave. `tests/judge/test_cut_worlds.py` runs both worlds.
The expected failure is `test_the_controller_has_left_them_by_then`.

A node that is cut off alone had the same bug, and that is mended: it keeps to its own samples. The test is `test_a_lone_node_need_agree_with_nobody_and_leaves_them_once_it_holds`.
