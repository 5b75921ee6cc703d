# What an island of 256 waits for

On the virtual engine, a controller in an island of 256 cost 4.5 to 5.0 times one in an island of 16, and the target is 2. **It is missed: the large island is a tenth cheaper, and the ratio is 4.4 to 4.9.**

Such a node takes 3.2 readings a round in place of 0.2, since `range` fixes the rate of heartbeats. And 256 nodes no longer fit the caches, so all of a round gets dearer: even reading a message's quotes took five times as long.

| change | µs for a round at 256, side by side on a busy Zen 5 |
|---|---|
| before | 47.6, 47.7, 44.2 |
| The section's voltages are the island's own ranks, until the island first splits. | 44.3, 43.0, 45.2 |
| With that, the virtual engine fetches each node's objects before its round, by the live engine's walk. | 38.4 |
| With that, the ranks are fetched whole. | 31.5, 35.0, 37.3 |
| The same, but one node ahead | 34.0 |
| Huge pages for all of Python's memory, in place of all these | 48.6 and 47.7, against 53.9 and 54.8. Not kept: it needs settings before the interpreter starts. |

On an idle machine all kept changes took 36.5, 38.7 and 36.3 to 33.8, 34.5 and 32.3, and islands of 16 from 8.1, 7.7 and 7.3 to 7.4, 7.1 and 7.3.
The fetch took a third off islands of 128 on the busy one, and nothing sure off those of 64 or fewer, which go without. A walk takes 1 ms for each node.

Live, two islands of 256 cost 164 to 171 µs before and 156 to 183 after. That is about twice a calm round of a small island.

## What is left

Of 41 µs in one busy profile, the fetch has 6, the ranks and the board 6, the survey 6, the relaying of readings 7, and the mean of the voltages 1.6.
Ranks move a third of their values for each reading, and the mean adds up all nodes in each round. Heaps and a running sum would make both nearly constant, and save about 5 µs, but a running sum changes the last bits of every row.
