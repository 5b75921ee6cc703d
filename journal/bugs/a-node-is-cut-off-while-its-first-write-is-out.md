# A node that is cut off before its first commit breaks `hold` or `durable`

I found it with the draw `holding` of `experiments/stricter_judges.py`, in which 8 of 600 runs are `broken`. I read the five among the first 300.

The node has no committed setpoint to fall back on, so it holds its newest, while an older one is on its way to a slow disk.

- If that write lands and the disk then fills, it holds another setpoint than its store has. `hold` excuses that only for a node that froze on its committed setpoint.
- If the disk was full and now needs 50 rounds for a sync, the write and its overwrite pass the 100 rounds of `durable`.

**Open.** The verdict is right, since the node could have held the setpoint that it was writing. I did not try that change.

The expected failure is `test_a_node_may_be_cut_off_while_its_first_write_is_out`.
