# By default, time waits for a controller that only lacks a core

This replaces the pacer of [live-pace.md](live-pace.md) on one machine, and [later on each host](a-time-for-each-cell.md). Runs with `--spread`, on a rig or with `--slowdown` stay strict.

## The problem

A warm-up chose a slowdown that left half of the cores idle, and a pacer raised it after rounds had been missed. It could only follow.
A stall of 7 to 10 rounds was no fault and could still break `agreement`. Repeated freezes left a run inconclusive.
live-pace.md had turned a barrier down, since one stopped process would stop all. But the fork server knows which processes are stopped.

## The design

Each plant process has a *hold* in the clock's shared memory: the position that time may reach, which is just before its controllers' next round.
It steps once its running controllers have finished, and then lifts its hold. The host's time is the least of the wall clock, the holds, and a line that limits catching up to 1.25 times the pace.

An earlier prototype had settled three things on two cores. Letting controllers trail by 2 or 4 rounds held 1 of 9 runs, and two were `broken`.
Without the order of plant and controllers, 12 to 13% of the setpoints came a step late. With no limit on catching up, a 30 ms sync made an isolation take 63 rounds.

| choice | the other option, and why not |
|---|---|
| Only plant processes write, each its own words. | In the prototype every controller scanned the others and raised one shared horizon. A hijacked controller could then write to the clock. |
| A controller sleeps until the wall clock has its round, and then on its own plant's hold, if need be. | Following the host's time, it would wake for each plant that is behind. Not built. |
| A plant polls its controllers' pages, 20 times in a round, and only while one is late. | A futex would cost every controller a check in every round. Not built. |
| A plant waits for the fork server before a crash or a pause. | While time catches up, controllers start 0.05 of a round before the signal is due. A kill just as a node sends has [broken `stale`](bugs/a-crash-hides-a-hung-program.md) before. |
| A stopped plant process stops its host's time. | To go on without it, time would need a second rule for when it is back. A grid whose physics stands still is no fault that a site can have. |
| The plant measures own time from `/proc`, four times in a round, for controllers that have woken and not finished. | A controller's own count tells nothing while it hangs, needs `schedstat`, and takes a frozen machine or its program's wait for a core for its own time. |

Own time is the CPU time of the process and those below it, and the time in which none of their threads was ready to run. A look counts for at most a round of sleep, so a freeze costs one.
It can be a quarter of a round too low. A controller that has not woken is looked at after 10 rounds, which finds a thread that keeps the interpreter's lock.

An isolation waits for its sync only as long as the round surely lasts, which is 0.56 of a period while time catches up.
My first version waited a whole period. The test of a slow disk then showed an isolation dated a round before its sync had ended.
But a round that is held up lasts longer than that, and a sync that ended in the rest of it was dated a round late.
So the writer's thread notes when its sync ended. If that was before the plant let the next round begin, the controller confirms it in the old round as it wakes.
Polling until the round is over would date it the same, but would take the cores just when they are short. Not built.

## Measured

`experiments/live_crowded.py`, 600 rounds, on four cores of a shared virtual machine. Islands have 16 nodes, and each gets a liar in round 300.
*Busy* is 16 loops in bursts. *Frozen* stops the whole run for 80 to 300 ms about once a second. 0.3.0 and this design took turns, on seeds 1 and 2. Two runs of each are too few to tell small differences.

| controllers a core | machine | held: 0.3.0; now | slowdown: 0.3.0; now | p99 rounds to isolation: 0.3.0; now |
|---|---|---|---|---|
| 32 | idle | 2 of 2; 2 of 2 | 1.00, 1.00; 1.00, 1.00 | 5.9, 2.0; 3.9, 2.9 |
| 32 | busy | 2 of 2; 2 of 2 | 1.22, 1.00; 1.36, 1.21 | 9.9, 2.9; 5.0, 3.0 |
| 32 | frozen | 2 of 2; 2 of 2 | 1.28, 1.00; 1.03, 1.01 | 7.8, 1.9; 4.9, 2.0 |
| 60 | idle | 2 of 2; 2 of 2 | 1.90, 1.70; 1.24, 1.03 | 3.9, 4.9; 4.0, 6.6 |
| 60 | busy | 2 of 2; 2 of 2 | 4.10, 4.07; 2.76, 2.30 | 11.3, 11.0; 5.0, 5.9 |
| 60 | frozen | 0 of 2; 2 of 2 | 2.69, 3.04; 1.55, 1.38 | 4.0, 10.0; 5.0, 5.7 |
| 120 | idle | 2 of 2; 2 of 2 | 3.90, 3.30; 2.32, 2.10 | 5.7, 4.7; 5.7, 6.0 |
| 120 | busy | 2 of 2; 2 of 2 | 8.55, 4.62; 4.41, 3.98 | 11.4, 10.7; 6.0, 6.0 |
| 120 | frozen | 0 of 2; 2 of 2 | 4.73, 5.03; 2.93, 2.69 | 5.7, 5.7; 7.1, 6.0 |

It is worse where a fleet only just fits. At 32 a core, 0.3.0 was real time in 2 of 6 runs, by skipping under 1% of the rounds, and this design in none. Beside busy loops it was slower there.

In one run each of the same build, a controller's round cost 181 µs at 120 a core, against 152 at `--slowdown 3`. At 32 a core it cost 156, against 153 at `--slowdown 1`.

The test of real time is hard on a start-up. At 32 a core, the first rounds put time 12 rounds behind, and catching up took some 60 more. With a few later stalls, 5.6% of 1,500 rounds were over 2 late.
Strict time missed 1.04% there, so neither was real time.

### Dating a sync by when it ended

The same experiment on the same four cores, with no loops, while other work loaded the rest of the machine. The builds took turns, on seeds 1, 2 and 3. Every run held.

| controllers a core | median rounds to isolation: before; after | p99: before; after | slowdown: before; after | real time: before; after |
|---|---|---|---|---|
| 32 | 1, 1.5, 1; 1, 1, 1 | 3.9, 2.0, 3.9; 3.9, 1.0, 3.8 | 1; 1 | 3 of 3; 3 of 3 |
| 60 | 1, 2, 2; 1, 2, 2 | 4.9, 5.9, 6.9; 3.9, 4.9, 5.0 | 1; 1 | none |
| 120 | 2, 2, 3; 2, 2, 2 | 6.4, 6.0, 6.0; 6.7, 5.0, 5.7 | 1.71, 1.75, 1.77; 1.64, 1.47, 1.71 | none |

I had expected a median of 1. It fell in two pairs of nine and rose in none, so the short wait was only part of the cause.
In one more run at 120 a core, of 400 rounds, 33 of 106 isolations were marked "waiting for the disk" first. At `--slowdown 2` that was 19, and at 3 it was 4. All three had a median of 1.
So a sync often outlasts even the stretched round. Its thread wants a core at the peak of the load, and time does not wait for it; I did not separate that from the disk's own time.
To wait for the thread while it is ready to run would fit the design, but needs a look at each thread. To wait for the disk would gain rounds by stretching time.

At 32 a core both builds were real time here, unlike in the runs above. Nothing was changed for the start-up, so it still depends on the machine.

## What was left

[A time for each cell](a-time-for-each-cell.md) and [the simpler rule for gaps](only-a-recorded-stop-is-a-pause.md) took these up.

- Each host of a fleet needs its own time before it can wait. Heartbeats, losses, rejoining, `inject`, `stop` and the live page all assume one round for the fleet.
- So [the trial of each gap](witnessed-gaps.md) stays for strict time. Where time waits, steal and core use are not even logged.
- While time is behind, the median isolation often takes 2 rounds, where a slowed run's takes 1. Time does not wait for a sync's thread that lacks a core.
- Nothing here was run on more than four cores. On many, stalls of separate cores may add up.

## The details, at 0.5.0

One plant process serves islands of about 64 controllers in all. Without `--spread`, a machine's plant processes may be up to 0.4 s of the grid's time apart, so a short stall of one core delays only the islands on it.
With 8 controllers a core or more, neighbors and their plant keep to one core. While time is behind, the run moves controllers from the fullest cores to those with idle time.

Time does not wait for a controller that has crashed, is paused, or was stopped or killed from outside.
Nor does it wait for a controller's disk, though it does wait while the thread that syncs an isolation lacks a core. An isolation counts in the round in which its sync ended, however long that round lasted.
Time always waits for the simulator's own processes, for the fork of a controller that is to restart, and for a log that is 2 s behind. If a plant's process is stopped, the run soon stands still, and fails after `--wait`.

Own time includes your policy or [program](../docs/firmware.md), which has not finished while one of its threads or child processes still wants a core.
That includes a process whose parent has exited. Their sleep does not count. Work that your code leaves to another program, and does not wait for, looks like any other load on the machine. A verdict of real time says that it cannot see such work.

The progress line, the live page and the verdict say how far time is behind the wall clock, and what held it back. If controllers' own time caused half of the lag, they name the slowest controller. Otherwise they name the machine.

In strict time:

In strict time, a controller that has waited over a fifth of a round for its core does less. It still screens every message, steers, isolates and hands over its own proofs in every round.
But it does the rest in only one round of two, three or four: signing and checking readings, and checking, storing and passing on other nodes' records, and sending to a neighbor that [can do without](../docs/controller.md#links-at-rest). Beside a slow link it puts off less, and near a limit it signs at once.
News then crosses the island as it would on slower links, and fewer rounds are missed. The verdict makes no allowance for it, so a wide island can agree too late on a host that is short of cores.

For the first 10 rounds of such a peak, late controllers also take turns on their core, so that a sync need not wait long. That works best on a recent kernel, and was measured on Linux 7.3.
With root or `CAP_SYS_NICE`, plants and the threads that sync isolations always get a core first. [Performance](../docs/performance.md) has figures with and without.

A new node's first commit is made before round 0 where its setpoint is known by then, so that a fleet's start fits its cores.

With a rig, the warm-up chooses a slowdown of 1 if the rig answers in time, steady rounds need at most 60% of the cores, and start-up fits too. A user's policy is first timed in a short virtual run.

The judge runs 320 to 740 rounds behind. The judge is the process `gridsieve-judge`. Where time waits, it gets the share of a core that any process gets. In strict time it uses only cores that would be idle. If that leaves it behind, it catches up after the last round. If it is killed, a new one takes over. Its CPU time during the run counts in the cost of a round.
