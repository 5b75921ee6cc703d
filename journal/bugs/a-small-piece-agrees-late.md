# In a small piece, share estimates stay far apart after a large load step

**Open.** The wide fuzzer found it, at a droop of 0.01, with no liar. A converter and two meters were cut off together, and 200 rounds after the step their estimates were 0.18 apart.

So few nodes cannot vouch for each other, and `range` keeps each estimate near its own node's share. The likely cause of the gap between those: the rest of the island is still restoring the mean, a minority has no lift,
and a meter's asked share trails that drift by a hundred times as much as its setpoint does.

| tried, for a node at a limit in a minority | of 8 such islands, failed |
|---|---|
| nothing | 7 |
| five times the room for its share's error | 8 |
| that, and no comparison with its neighbors' shares | 8 |

The expected failure is `test_a_small_piece_agrees_in_time_after_a_large_step_at_a_small_droop`.
