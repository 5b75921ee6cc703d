# Shifts that follow the links

**Problem.** A round at rest cost about 2.0 floors with 256 controllers on 4 cores, and 2.3 with 1,000 on 12 of another machine. The C floor keeps each island on one core.
Strict time dealt controllers in shifts of at most 8, by their numbers, so about half of all datagrams went to another core.

[An earlier trial](around-the-controller.md#what-failed) had put whole islands at 0.5 to 4%, and my own on four cores gave 1 to 3%. I nearly dropped it for that.
On twelve cores it gains about 15% at rest. Probably four cores share their last cache and twelve do not. I did not check that.

## The options

An EPYC with no other work, in strict time, three runs each in turn, with a floor of 41 to 46 µs. `surge` is its first 1,100 rounds, on 16 cores; the others have 12. Each table is of one sitting.

| cut at the islands' edges, and within one by number | µs | % missed | p99 of rounds to isolation |
|---|---|---|---|
| 960 at rest: as before | 91, 103, 95 | 0.8, 1.0, 1.0 | |
| each island of 16 on one core | 80, 87, 76 | 0.5, 1.1, 0.4 | |
| `squall`: as before | 106, 99, 104 | 2.3, 1.1, 2.3 | 8.7, 6.0, 11.3 |
| shifts of up to 20 | 101, 101, 100 | 1.7, 1.1, 1.3 | 8.0, 7.3, 7.3 |

| cut across few links, with equally many on each core | µs | % missed | p99 of rounds to isolation |
|---|---|---|---|
| `squall`: as before | 123, 111, 108 | 6.3, 2.6, 2.0 | 9.3, 8.3, 7.0 |
| **shifts of up to 20** | 119, 108, 108 | 3.9, 2.2, 2.0 | 10.3, 9.0, 8.3 |
| of up to 32 | 117, 105, 104 | 3.7, 1.6, 1.3 | 8.0, 11.0, 6.3 |
| `surge`: as before | 118, 108, 114 | 0.3, 0.2, 0.3 | 6.2, 5.0, 6.6 |
| **shifts of up to 20** | 104, 113, 109 | 0.1, 0.4, 0.2 | 5.2, 6.6, 6.2 |

Two of the six squalls with the old shifts were inconclusive, and none of the nine with longer ones. Their median isolation took 2 rounds, but for a 3 in the first table's last row and a 2.5 with shifts of 32.
The part of the links that lead to another core falls from 0.47 to 0.02 at rest, from 0.54 to 0.18 in `squall`, and from 0.53 to 0.21 in `surge`.
In an island of 60, three shifts by number cut 0.48 of the links, and three that are grown along them 0.25.

## The choice

Only the gain at rest is beyond the noise. The squall's p99 was a round worse in all three pairs of the second table, and better in two of the first, so a small cost is not ruled out.

The last of a shift of 20 starts a fifth of a round late. From there on a controller takes its core for crowded, and puts off what can wait.
Part of the gain of 32 may be just that, in every round, so it was not chosen. Giving each shift a phase of its own would allow whole islands of any size. That was not built.
