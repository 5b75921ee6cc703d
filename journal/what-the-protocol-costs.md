# What the protocol costs

This continues [fewer readings](fewer-readings.md) and [the controller's layout](rows-and-liars.md). The surge cost about 3 floors, and its target is 2.3. I expected the readings and the gossip of records to be the limit.
**They are not, and the target is still missed.** All that follows took 3 to 4% off a small surge.

## The account

One live surge of 226 controllers at `1d8676b3`, under `perf` on 4 cores of a busy Zen 5, beside a floor of 42 µs. A round took 128 µs. An honest node of an island of 56 took 134, and a liar 172.

| of those 134 | µs |
|---|---|
| the kernel, and fetching ahead | 56, 15 |
| checks of signatures | 12 |
| surveys and vouching | 4 |
| tags | 4 |
| relaying, and the board | about 3 each |

Heartbeats alone are half of that island's readings, and `range` fixes their rate. So no rule for when to sign can save over about 4% of this fleet's CPU.

## When readings are signed

| option | readings | control | |
|---|---|---|---|
| **No early heartbeat while news comes more often** | An island of 56 whose loads swing every 60 rounds signs 1.2 a round, not 1.5. | Estimates agree after 18 rounds, not 19, and the grid is right after 34, not 33. Shares are 0.031 apart on average, not 0.029. Single steps and slow swings are as before. | Kept. |
| Each borrowed turn needs larger news; four prices | After a step, up to a quarter fewer in 15 rounds, and at most 6% fewer in 100 | Slow swings part a feeder's shares by up to 0.040, not 0.037. | A step already costs only one or two readings a node. |
| Heartbeats fall on every 20th round | as many | not measured | It saves 3% in an island of 56 at rest, and makes bursts on full cores. |
| All nodes check only in every fourth round | as many | [slower](bugs/a-wide-island-agrees-late-when-news-is-slow.md) | It saves 3% there too. |
| No node borrows a turn before round 80 | In an island of 16, 1.5 a node in the first 15 rounds, not 4.1 | see below | |
| That until round 54, and first readings wait their turn | 0.5 | Several kept cases fail. | |
| **Only a node that is short of time borrows none for news then** | At most 2 a node in the first turn, if all are | the same bits with time to spare | Kept. |

Of the 1,000 fuzz seeds from 41,000,000, 12 failed before. With the first row, 9 failed beside either of the two rules for the start that hold for all nodes.
But each such rule shifts the heartbeats of small islands, and with them some kept case. `honest-piece-after-load-steps` then fails. It fails on 9 of 20 other seeds without any change, so it is not truly mended.
Of the 1,000 wide seeds from 42,000,000, 19 failed before and 18 with all that was kept.

**The kept rule for the start has shown no gain in missed rounds.** With 320 controllers on 4 busy cores, four runs each in turn missed 8 to 16% of their first 15 rounds without it, and 5 to 19% with it.
An earlier series had two quiet runs of each rule: 17 and 23% with none, 8 and 17% if no node borrows before round 54, and 5 and 6% if first readings wait too. In its two disturbed runs of each, they missed 25 to 88%.

Having neighbors take turns to send spare evidence was not built. By my estimate it halves the pieces, but not the datagrams that carry records, and those are the cost.

## The same answers for less

The first three gave the same digests on 100 seeds of `experiments/same_bits.py`.

| change | by itself |
|---|---|
| A survey takes its nodes from a tournament, and stops once no end can fall. The links are asked to vouch only where that can change the room. | not timed apart |
| Signing calls libsodium without PyNaCl's wrapper. A page of records is written without a method call for each byte. | not timed apart; those calls were 11 a round after an attack |
| A plain liar edits its datagram in place. | within the noise, as when it was first tried |
| A trace hashes only a datagram's values, length and tag. A proven liar's oversized datagram is dropped before its tag. | With the fewer readings, tags fell from 2.2 to 1.6 µs, and a liar's from 8.0 to 5.7. |
| Stand-ins are found without lists if nothing is disputed, and quotes are clipped without a branch. | not timed apart |

Two fleets on different cores differed by a quarter on this machine. So each of 4 cores ran one fleet of each build at once, of 74 controllers with swinging loads and 7 liars.
In two such runs a controller's round went from 58.2 to 56.7 µs and from 110.4 to 106.3. Its user time fell by 5 and 7%. The squall was not measured so with all changes.

One list of floats at a module's top level, read once in a round, cost 0.5 to 1 µs. That is as much as most of these changes save.

## The virtual engine and the searches

CPU seconds on one core of a busy machine, `9cd4876` first and then this, with the seeds 7100, 7200 and 7300. The target for the searches is 0.6.

| | `9cd4876` | now | ratio |
|---|---|---|---|
| `fuzz`, 20 seeds | 16.6, 15.5, 18.7 | 10.8, 9.4, 10.4 | **0.65, 0.61**, 0.56 |
| `attack walk`, 16 trials | 44.9, 26.9, 14.6 | 21.8, 9.7, 8.7 | 0.48, 0.36, 0.60 |
| `study case-a`, 410 rounds, 4 trials and 1 seed | 31.2, 33.4, 32.8 | 19.5, 22.1, 19.4 | **0.63, 0.66**, 0.59 |
| a virtual run of 1,000 at rest for 1,000 rounds, judged | 16.2, 14.9, 13.1 | 15.1, 11.3, 14.6 | 0.93, 0.76, 1.12 |

So the virtual engine shows no regression against that release, within a wide scatter. `0946d7b` was not run beside it. In one profile its rounds were 7.5 of 13.7 µs, the folder 3.4 and the judge 1.6.
A trial of `study` takes 50 ms, of which the rounds are 13 and reading the log and judging 18. Nothing in either is over a few percent.
