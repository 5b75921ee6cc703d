# Fewer readings for the same control, and the account of a live round

At `8d2cf15`, 1,000 controllers on 16 cores missed 2 to 6% of their rounds, nearly all at the start and after a common load step. Over half of those misses are gone.
**The cost of a calm round is not lower, and both targets are still missed.** *Busy* and *quiet* are the machines of [the last entry](cold-round.md); the quiet one has no IFMA.

## The result

Quiet, the commits in turn, three runs each of the fleets of `bench/fleets.py` (600 rounds, seed 91000). The floor cost 42 to 48 µs.

| `8d2cf15` → `b868346` | floors | % missed | in rounds 0 to 99 | in rounds 300 to 399 |
|---|---|---|---|---|
| at rest (target 1.6) | 2.72–2.77 → 2.60–2.77 | 3.2–4.4 → 1.2–1.5 | 19–26 → 7–9 | 0 → 0–0.09 |
| restless (target 1.9) | 2.89–3.07 → 2.85–2.94 | 2.2–3.7 → 0.9–1.6 | 13–21 → 5–9 | 0–0.2 → 0–0.3 |
| under attack, with a step in round 300 | 2.78–2.91 → 2.53–2.74 | 3.8–6.1 → 1.9–2.9 | 17–28 → 5–9 | 5.5–9.7 → 5.0–6.1 |

Seven of the nine old runs were inconclusive, and none of the new. The heartbeats' beat (below) came after these runs, and was not timed live by itself.

## The account

Busy, `b868346`, 400 controllers on 8 cores beside a floor of 38 to 51 µs. `perf record -e cpu-clock -F 4999` over rounds 200 to 899, one run each.
Samples go by process, thread and symbol, so inlined code counts for its caller.

| µs a controller-round | at rest | restless |
|---|---|---|
| kernel, for the controller: one sleep, one `recvmmsg`, one `sendmmsg` | 39.0 | 43.2 |
| libc and `udp.c`: those calls' wrappers, and copies | 5.2 | 6.5 |
| interpreter: calls into C, allocation, lists | 8.5 | 12.6 |
| the prefetch, which stands for most of the controller's cache misses | 6.5 | 8.6 |
| codec | 3.7 | 4.7 |
| MACs | 1.9 | 2.1 |
| screen, verdicts and doubts | 2.8 | 3.3 |
| sensors and the law | 3.9 | 4.2 |
| signatures, made and checked | 4.7 | 9.8 |
| flooding and the board | 2.0 | 3.2 |
| loop and clock | 1.5 | 1.9 |
| weather | 0.8 | 1.0 |
| records: the row | 0.6 | 0.7 |
| commits: their thread, with its kernel time | 4.5 | 5.7 |
| the kernel's own threads | 0.7 | 0.6 |
| plants | 2.1 | 3.0 |
| launcher | 1.3 | 1.3 |
| monitor and fork servers | 0.5 | 0.7 |
| **all** | **90** | **113** |

The summaries of those runs say 110 and 124 µs. They also cover the first 200 rounds and the end, which explain perhaps 7 µs; the rest was not traced.
The restless run fell in a slower minute, as its kernel row shows.

The first two rows are one floor, and a round makes the floor's three system calls. For 1.6 floors the other 46 µs would have to become 27.
No row of them is over 9 µs, and without any signature a round would still cost about 1.9 floors.

## Readings

A reading costs each node of the island a check, and moves one entry of its board. So the larger the island, the less a small move is worth.
An island now has a *patience*: 2 rounds for each node beyond 16, up to a heartbeat. It is used four times.

| change, each by itself | gain, in an island of 64 unless stated |
|---|---|
| First readings follow the order of the turns, and none is borrowed for two turns. | Checks a round in the first 40: 5.8 to 1.2. The grid is right in round 55, not 36. |
| First commits are spread over up to 16 rounds. | Not timed apart. |
| News waits until its size, in thresholds, times the last reading's age reaches the patience. | Checks in the 60 rounds after a step: 202 to 122. At 32 nodes, 152 to 94. |
| A heartbeat comes up to that much early, to fall on the node's own beat. | Readings in the busiest 10 rounds, long after a step: 63 to 8. It costs up to one more reading a node after a step. |

The last mends a fault of the third, which the quiet runs showed: 0.3 to 1.5% of rounds 400 to 599 were missed, where at most 0.13% had been.
Nodes that reported a step once went on signing in the same round, every 80, for good. Running out of turns had parted them before, by accident.

`experiments/law.py settle --kinds "feeder 64" --seeds 24`, median/worst, without three liars; with them:

| | estimates agree | grid right |
|---|---|---|
| before | 28/36; 29/40 | 32/46; 32/53 |
| `9370471` | 26/36; 28/37 | 31/46; 31/56 |

Before the beat, `sway` kept the shares within 0.034, where it was 0.053. Of 400 fuzzed scenarios from seed 94000000, four fail before and four after:
94000011 no longer does, and 94000352 does, with estimates 0.0055 apart. Of the next 300, four failed before and four at `b868346`.

Other rules, on 4 to 12 seeds of the feeder of 64, each with a spread start:

| rule | checks after a step | rounds until right, mean/worst | why not |
|---|---|---|---|
| none; with all three turns to borrow | 252 | 31/42 | The start no longer spends them, so the step got dearer. |
| check a newer reading in place of a waiting one | 193, against 194 | 30/32 | Few wait that long. |
| thresholds of 0.008 and 0.025 | 184 | 31/43 | Shares may differ by only 0.02. |
| 24 rounds between readings | 171 | 33/42 | It holds large moves back as long as small ones. |
| sign only in a slot of one's own, 3 or 4 nodes a round | 157, 176 | 43/47, 39/44 | Slow. It alone spreads the first wave. |
| patience, and 5 or 4 checks a round | 117, 116 | 33/45, 35/46 | Slow. |
| a patience of two turns at every size | 117 | 32/43 | At 16 nodes, moving loads part the shares by 0.022, not 0.013. |

**Islands of up to 16 are as before, bit for bit,** so they keep their burst at the start. Spreading theirs too took their checks from 3.2 a round to 0.5. But it
moves their heartbeats and their joining, and two kept attacks then succeeded, and a third test found a neighbor not yet in use.
One is the node that returns as another is hijacked, which
[holds by its figures alone](controller-second-review.md). In the other, estimates were 0.0051 apart. Three known misses passed. So these cases rest on phases, either way.

## A thin board

With the checks spread, the start was still over twice a calm round. A board that is filling looked for stand-ins and vouched shares anew in each round,
with lists, sets and a sort. Now one search outward gives each node its distance, and the least and greatest offset are passed along it.
Busy, one profile each, the excess of the first 20 rounds over a calm one fell from 100 to 71 µs. The tables of 200 fuzzed scenarios, a storm and `gauntlet` stayed the same, bit for bit.

## Does each C file pay?

Options were dealt to the controllers of one busy run, and rotated over several. Figures are the controller's own time, against the usual build.

| option | cost |
|---|---|
| no prefetch (four runs) | +12% |
| no `heap.c` (three series; dearer in each of 16 runs) | +2.5 to 2.8% |
| neither | +19% |
| no `heap.c`, but the gaps in Python's heap filled first | +3.0% |
| the prefetch without unused objects; with the frames' bodies; the stack; the interpreter's types; all four | −0.6, −0.1, −0.2, −0.2, −0.7% |

So `heap.c` did pay, but under 3% is too little for replacing the interpreter's allocator, and **it is gone.** The first table includes that loss.
The plants' `bytes` cost under 1 µs, and were left.

The tests compare `curve.c` with libsodium under both arithmetics. In a process that shared its verdicts, the second could be answered from the first one's cache; that is now cleared.
Five rules were taken out in turn: a commitment or a key of small order, a second spelling of the scalar or of the key, and the sign. Each failed tests under both. A wrong sum in the lanes failed only theirs.

## What is left

- **After a step** every node still signs once in the same round, and the cap of six checks binds for ten rounds. Spreading that costs 7 to 11 rounds of settling.
- **At the start** there are the small islands, each process's first commit and first signature, and about one check a round. A calm round fills three quarters of 16 cores.
- **At rest** a heartbeat cannot be longer, as `range` looks back 200 rounds, and a commit cannot be rarer without less room for a slow disk.
