# A wide island agrees late when news is slow

**Open** in part. It was found while tracing [what lean rounds weakened](../the-storm.md#what-lean-rounds-weakened). Voltage estimates are still 0.005 to 0.008 apart 200 rounds after the start or a load step, which breaks `agreement`.

Slow links alone do it. Lean rounds slow the news as such links do.

| case | runs that failed |
|---|---|
| A load step on a chain of nine, at 20% loss, with links 0, 20, 40 and 50 ms slow | 0, 4, 5 and 9 of 100 |
| The start of fuzz seed 93000057, which has 56 nodes on few links | 0 of 60 |
| The same with every link 20 and 30 ms slow | 12 and 55 of 60 |
| The same on quick links, with every node at a stride of 2 and 4 throughout | 0 and 2 of 60 |

On the chain, the clip of the report does it: the common voltages move at far nodes up to a flood later. Of 60 seeds 5 failed, and none without the clip.
Easing that interval twice as fast left 20, and half as fast 1. A slower offset left 10, and a stronger lift 8.
It is now eased half as fast. Of 150 other seeds, that mends all 13 and breaks none. Both tests below still fail.

Lean rounds stay, since [isolation is slower](../taking-turns.md#lean-rounds-and-the-gossip-stay) without them, and with a stride of 2.

The expected failures are `test_the_slowest_links_alone_let_an_island_agree_in_time` and `test_a_wide_island_that_starts_in_lean_rounds_agrees_in_time`.
