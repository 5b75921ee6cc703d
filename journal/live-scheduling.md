# Where and when controllers run

## Pinning lost

Pinning made empty processes a fifth cheaper (87 µs against 108), so it was built first. Real controllers
are not even: a census triples an island's work for some rounds, and a pinned controller cannot use the
idle core beside it. 320 controllers on 8 cores, 1,200 rounds, two runs on a virtual machine with noisy
neighbors. The first 150 rounds are left out of the last two columns.

| option | µs a round | rounds skipped | p99 late, ms |
|---|---|---|---|
| pinned in shifts of 8 | 163, 144 | 0.92%, 0.47% | 6.6, 5.5 |
| pinned, but free for a while after being late (`experiments/live_pinning.py`) | 162, 159 | 0.41%, 0.33% | 4.9, 4.6 |
| pinned to four cores | 171, 159 | 0.16%, 0.04% | 4.9, 3.8 |
| **not pinned** | 161, 165 | 0.02%, 0.02% | 3.1, 3.1 |

Leaving a core once late does little, because by then the round is lost. Bays of 16 and of 128 controllers
differed from 64 by less than the noise.

## Two ways to ride out a burst that were dropped

432 controllers on 16 cores, every island attacked while a tenth of them are killed
(`experiments/live_fleet.py --scale .45 --storm`):

- **Checking one signature a round when late** cut missed rounds from 2.1% to 1.1% in one run each, but slowed the census,
  and agreement broke. A miss that shows is better than a screen that thins itself under load.
- **`nice` for running controllers,** to favor plants and restarts, raised missed rounds from about 1.9% to
  3.5%. Restarted controllers ran sooner, and caught up no sooner.

## The slowdown comes from a rehearsal

A formula from the number of controllers cannot know a plug-in's cost or a machine's cold-cache cost, and
the second varied from 120 to 230 µs between runs. So the real processes run 32 throwaway rounds, which
also takes their page faults out of round 0. It took four tries to read the result rightly:

1. The mean cost with 28% to spare gave Tarnvale a slowdown of 5.5 on 16 cores. The rehearsal is the dearest
   part of a run, since all islands hold their first census at once. Calm rounds and the mean now have
   separate limits.
2. Other programs' load was measured as what was neither idle nor wanted by the run. A starved run wants much
   and gets little, so it saw 31 free cores of 32 where 16 were busy, and skipped two thirds of its rounds.
   It now counts what it really got.
3. A small run was assumed to get a fair half of busy cores. It gets the time, but late: 32 controllers
   beside 6 busy loops on 6 cores skipped 15% of their rounds at slowdown 1. With the measured waits counted
   they chose 3.7, and skipped none.
4. The first run on a freshly booted virtual machine chose 4.2 and 6.2 for 1,000 controllers, where later
   runs chose 1.3 to 1.5. A rehearsal that speaks against real time is now repeated. And 640 controllers on
   2 cores missed 3% to 5% of their first 150 rounds at the tightest fit, so a run that is slowed anyway
   now leaves a quarter of the cores spare.

## A late plant must not see the future

The plant first took each controller's newest setpoint. One that lagged then followed a setpoint before the
round that commanded it, and `verify` rightly found that a joining node had moved its converter, in five
large runs of six. Commands now carry their round, and wait for the plant to reach it.
