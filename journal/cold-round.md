# A cold round: what it waits for, and why the start still misses

[Fewer readings](fewer-readings.md) continues this entry.

1,000 controllers on 16 cores cost 2.7 to 3.5 floors at `5c4f6d0`, and every run was inconclusive. **Neither target was reached.**
*Busy* is a Zen 5 beside other programs, where a 2 MB pointer chase took up to 180 ns a step. *Quiet* is an EPYC of family 25 with 32 cores to itself.

Separate busy runs of one build differed by a third. So builds were dealt to the fork servers of one run, 360 controllers on 8 cores,
and each thread's time was read from `schedstat`. Differences under 2% are still noise. Each comparison is of one or two runs.

## Beside the prototype

Busy, 160 processes of each at once: the floor cost 70 µs, the prototype 126 and gridsieve 198. The kernel had 67, 71 and 81 of those.
The prototype's flat logic took 19 µs, and our compiled Python 68 with 23 more in the interpreter's library.
By lines of generated C, 36 of 63 µs fell on 70 lines, nearly all the first touch of an object. The gap is mostly cache misses.

## What each change gained

| busy | gain | kept |
|---|---|---|
| a check with its eight combs in AVX-512 IFMA lanes, and the inverse by division steps | 18.5 to 6.5 µs a check, warm | yes |
| the same without IFMA, as on Zen 3 | 18.9 to 15.3 µs | yes |
| prefetching the objects that a walk from the node finds (`footprint.py`) | 8 to 12% of a controller | yes |
| keeping the GIL during a sleep, while no write is out | about 2% (-1 to 4) | yes |
| a commit of a setpoint alone skips the work on notices | not timed apart | yes |
| a reading is parsed once before its check | not timed apart; a burst parsed two for each check | yes |
| profile-guided compilation | 4 to 6% | no: it needs a training run at install |
| hot functions marked, more helpers marked cold, more inlining, direct native calls | 0 to 2% | no |
| `-Os` | 5 to 7% worse | no |
| huge pages for the heap or the code; a gapless heap | 0 to 4% | no |
| prefetching the node's whole range of the heap | saves 13 µs and costs 13 | no |
| prefetching shared pages and native functions too | 1% | no |
| `syscall()` for `sendmmsg` and `recvmmsg` | not timed apart | no: the fault tests' shims could not intercept it, and three failed |

The prefetch list works only if it is made after the first rounds, when vectors have their size. It costs about 18 µs itself, so the next gain
must come from fewer objects. The signer's hint was not built: division steps save most of the same time with no change of format.
A table is now 128 KiB a key. The changes to readings left the rounds, plant and verdicts of a virtual run the same, bit for bit.

## Quiet, the gain is small

`python -m bench cost --runs 1 --rounds 600 --seed 91000` and the next two seeds, the commits in turn. The floor cost 43 to 50 µs.

| | floors, `5c4f6d0` | `6fff0c3` | % missed, `5c4f6d0` | `6fff0c3` | after round 200, `5c4f6d0` | `6fff0c3` |
|---|---|---|---|---|---|---|
| at rest | 3.11, 2.84, 2.70 | 2.61, 2.74, 2.72 | 5.8, 3.5, 3.9 | 3.4, 4.4, 6.3 | 0.014, 0.016, 0.010 | 0.001, 0.001, 0.014 |
| restless | 3.48, 3.07, 3.10 | 2.91, 2.97, 3.06 | 6.5, 1.9, 3.2 | 3.2, 3.7, 5.0 | 0.41, 0.09, 0.62 | 0.006, 0.03, 0.35 |
| under attack | 3.14, 3.11, 3.42 | 3.10, 3.19, 3.10 | 6.4, 7.0, 13 | 6.5, 5.4, 7.8 | 2.9, 2.9, 7.6 | 2.0, 2.3, 2.9 |

The medians fell by 1 to 4%, which is inside the old range. All eighteen runs were inconclusive, most for a gap in a controller's or a plant's rounds.
My wrong guess was that gains on the busy machine would carry over. The quiet one is probably a Zen 3, without IFMA, and may lose less to its caches. Neither was checked.

## Why the targets are missed

**The start and the load steps.** In an island of 64, a node signs five readings in the first 50 rounds, and all sit at the cap of six checks a round
for that long. A load step does the same for 25 rounds. A round at rest already fills three quarters of 16 cores. The first five rounds also hold every
node's first commit, 84 µs a round when busy. With IFMA a burst cost 1.35 calm rounds; it was not profiled without.

A lower cap breaks the law's target of a median of 35 rounds to settle at 64 nodes. `experiments/law.py settle --kinds "feeder 64" --seeds 12`:

| checks a round | rounds until right, median/worst | with three liars |
|---|---|---|
| 6 (kept) | 31/40 | 30/42 |
| 4 | 38/46 | 40/54 |
| 3 | 48/60 | 48/65 |

Untried: no borrowed turns and staggered first readings and commits at the start, which has 200 rounds to spare; and a plant process that makes no `bytes` (it costs 4%).

**`gauntlet`'s p99** is one attacker, not the engine. The virtual run has a p99 of 16.2 and a worst of 18, and that is the `frame` node. Its first lie, in round 740,
leaves no proof. All five neighbors isolate it in round 758, for a forged reading. Every other isolated liar takes at most 5 rounds.
The storm was not traced again.

## Two repairs to the exchange

A liar chooses the length of its evidence, and a record crossed its first link only whole. With three to five such liars and 19% loss, the island left them out
too late in 21 of 36 runs. Now the bare form goes first if the whole does not fit a datagram: none of 36, and at most 18 rounds.

Slander's spare evidence left room for two readings a datagram, which broke `range` on a long island. Skipping it only after a full datagram
still broke `agreement` in one of four seeds. Now it takes only the room that readings leave. Bare slander got round that too, until `88cbb6f`.
