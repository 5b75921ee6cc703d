# Where and when controllers run

[A later entry](overload.md) traces the missed rounds of the present controller, and changes when one may leave its core.

## Pinning lost, and then won

Pinning made empty processes a fifth cheaper (87 µs against 108), so it was built first (commit `3960e72`).
It lost: 320 controllers on 8 cores skipped 0.47 to 0.92% of their rounds pinned, and 0.02% free, at the
same cost. A census tripled an island's work, and a pinned controller cannot use the idle core beside it.

Two things changed. A signature check became three times cheaper. And a count of late rows by round showed
peaks at rounds 48, 96 and 192: controllers that start together also committed together. A commit took 600 µs,
so 1,000 of them took two rounds of every core. Each now has a calendar of its own.

These runs had 1,000 controllers on a 32-core virtual machine with other tenants. They were 400 or 600 rounds
long, so the start and a common load step weigh far more than in the benchmark.

| option | fleet | µs a round | rounds missed |
|---|---|---|---|
| not pinned, before both changes (two runs) | even | 219, 245 | 3.9%, 9.2% |
| pinned, the same (two runs) | even | 172, 173 | 3.0%, 2.1% |
| not pinned, after both | uneven | 236 | 4.1% |
| pinned, after both | uneven | 208 | 2.2% |

Counted by core, the one that takes the disk's interrupts then had a fifth to a half of all misses. So a late
controller may leave its core. Six runs of each option in turn, uneven fleet, medians:

| leaves when late by | until on time for | µs a round | rounds missed | the worst run |
|---|---|---|---|---|
| never (commit `3357a01`) | | 175 | 1.2% | 9.1% |
| 0.6 of a round | 16 rounds | 175 | 0.76% | 25% |
| 0.4 | 16 | 184 | 1.05% | 9.5% |
| 0.25 | 8 | 182 | 0.60% | 8.0% |
| **0.4** | **3** | 173 | 0.64% | 2.7% |

The worst runs fell where the host kept the machine's cores waiting, so this shows a halving and no finer order.

What did not help: shifts of 16 on a core (p99 of 6.3 ms against 4.0), groups of four cores (dearer), time slices
from 0.1 to 20 ms, `SCHED_BATCH`, and pinning the sync thread. `nice` for that thread seemed to halve the misses,
but a promise broke in its one run, for a cause that was not recorded.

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
   now leaves a quarter of the cores spare. So does a short run in real time, since one of 120 rounds missed 4.4%.

That is only the first slowdown. [It then follows the load](live-pace.md).

## A late plant must not see the future

The plant first took each controller's newest setpoint. One that lagged then followed a setpoint before the
round that commanded it, and `verify` rightly found that a joining node had moved its converter, in five
large runs of six. Commands now carry their round, and wait for the plant to reach it.

## A restart is forked ahead

With 100 controllers restarting in one round, the slowest ran its first round after 29 rounds in an even fleet
and 89 in an uneven one, and was `ok` 2 to 7 rounds later. So nearly all of it was the fork and its page faults,
on cores that were busy. That is the simulator's boot time, and says nothing about the controller. Forking ahead
had been turned down as staging the restart. It stages no more than a boot, provided that no state is read early.

Forking at the kill would have put 100 forks into the height of the storm. The replacement is forked one to two
seconds before it is due, each at its own time. It runs a throwaway controller for 12 rounds, and touches
neither the store nor the socket until its round. The first runs after that gave 6 and 11 rounds, and `ok`
after 10 and 15. A node that restarts again within those seconds gets a plain fork.

## Misses come one core at a time

In a calm run of 1,000 that missed 0.044%, nearly every round with a miss had at most 30, which is one core's controllers, and
the rounds were scattered. When the same machine later ran at half the speed, misses were eight times as many. My guess was that the host stops
single cores. A pinned process on each core that was busy for 4 ms of every 10 then missed none of 192,000 rounds, so that guess has
no support. The probe made no system calls but its sleep. Disk writes and their interrupts are the next suspect, and are not tested.
