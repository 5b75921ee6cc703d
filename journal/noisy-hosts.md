# The pace of time that waits, on cores that come and go

## The problem

In [ten minutes of 10,000](ten-minutes-of-ten-thousand.md), hosts that lost a quarter to a half of their CPU to the hypervisor ran up to 3.3 times slower than the grid.
Every round of a host waited for its worst core. With N cores that each lose a share s, the host runs only while none is gone, which is (1 - s)^N of the time.
The same wait kept 16 quiet cores [only 80% busy](the-cost-of-waiting.md).

## How it was measured

A busy loop of real-time priority takes each core by itself, for random spells of 20 ms on average. Linux would move unpinned tasks away from such a loop, as it cannot from a hypervisor.
So each spell also pins three of the processes that last ran on its core. That is still kinder to unpinned designs than a real theft. `experiments/live_time.py stalled` does the same with spells of 40 ms.

The fleets have islands of 8 to 64, all attacked at once, and run for 800 to 900 rounds. The old design, at 80 controllers on each of four cores, took 1.07, 1.29, 1.98 and 2.73 times the grid's time with 5, 10, 25 and 40% stolen. That matches the rented machines.

The same build's CPU for a round varied by a fifth from run to run, and each figure below is one run. Differences of a tenth mean nothing.
`experiments/place-and-roam.patch`, on f338c539, has the options that were not kept.

## Each change by itself

Four shared cores, 80 controllers on each, 25% stolen. Each row adds to the last that was kept.

| change | slowdown | kept |
|---|---|---|
| none | 1.98, 1.85 | |
| Time catches up at twice the pace, not 1.25 times. | 1.80, 1.97 | yes, for the last row |
| Plant processes may be 40 to 50 rounds apart. | 1.42, 1.42, 1.61 | yes |
| No controller is pinned (at four times the pace). | 1.32 | no |
| Each core has one run of neighbors, and none floats (32 controllers to a plant, at four times the pace). | 1.43 | only with the next |
| Each plant process is pinned with its controllers. | 1.15, 1.20, 1.04 | yes |
| A plant's controllers roam while it is 20 or 6 rounds behind the others. | 1.21, 1.14 | no |
| A plant process has 16 or 32 controllers, not 64. | 1.07, 1.03 | no |
| The launcher moves the runs' ends toward idle cores. | 1.02, 1.15, 1.19 | yes, for uneven loads |
| All that, but catching up at 1.25 times again | 1.28, 1.35 | |

**What counts is how many cores an island touches.** Letting plants part gained less than I had expected, since one floating controller in six, and the plant itself, still met every core's stalls.
I had thought that the cure was to let controllers leave a stolen core. It was to pin more.

**Smaller plant processes** gained nothing sure on eight cores (1.44 and 1.53 against 1.43; 1.05 and 1.12 against 1.12), and cost up to a quarter more CPU there.

**Moving the ends** gains nothing under even theft. It replaces the floating controllers where islands differ in cost: dense islands with swinging loads took 1.62 with it and 2.05 without, on eight cores that were 88 and 70% busy.
Beside one busy program on four cores it lost, 1.21 against 1.04, probably since it chased that program from core to core. I then lowered its gain from 0.5 to 0.3.
It acts only while the host stays behind, since idle time also vanishes under work of idle priority, which is no reason to leave a core.

**Catching up faster** is useless alone, and gains a tenth once the rest is there. An isolation's rounds are not shortened by it, since time waits up to 0.7 of a round for its sync. Other syncs can span more rounds while time catches up.

**Plants part by 0.4 s at most.** 100 rounds gained nothing over 25 with the old placement. A host's log is whole only as far as its last plant, so the lead is part of what a failed host can lose.
Hosts that share islands still keep all their plants together. The lead brought [one bug](bugs/an-early-end-left-stores-newer-than-the-run.md).

## Old against new

9134b198 against the new design at a gain of 0.5, on a quiet machine of 32 cores (AMD EPYC). Four runs of eight cores went side by side.

| controllers a core | beside | slowdown: old; new | µs a round: old; new | p99 ms to isolation: old; new |
|---|---|---|---|---|
| 50 | 25% stolen | 2.01; 1.12 | 130; 116 | 216; 105 |
| 50 | the same, another seed | 2.80; 1.43 | 154; 129 | 2,799; 1,523 |
| 50 | 25% stolen, 5 ms at a time | 1.54; 1.07 | 130; 120 | 175; 122 |
| 56 | 10% stolen | 1.50; 1.09 | 136; 131 | 1,940; 868 |
| 56 | two busy programs | 1.37; 1.27 | 133; 133 | 150; 117 |
| 30 | sixteen busy programs | 1.30; 1.00 | 126; 114 | 117; 61 |
| 62 | nothing | 1.00; 1.00 | 123; 114 | 84; 82 |
| 94, dense and swinging | nothing | 2.03; 1.62 | 156; 151 | 190; 190 |
| 100, on 16 cores | nothing | 1.29; 1.18 | 111; 109 | 129; 169 |

All held. In the second and fourth rows, isolation took 33 to 46 rounds at p99 with both designs, in all four runs that shared the disk. Probably the loops starved the kernel's own disk threads; I did not trace it. Elsewhere it took 5 at most.

## The trials again

`experiments/live_time.py` at 823f05f2, on the same kind of machine. No older build took turns.

| trial | result |
|---|---|
| `cost`, 1,920 controllers on 16 cores, 500 rounds | 79, 86 and 90% busy, where the target is 85. A round cost 117, 100 and 102 µs, against 102, 89 and 90 at `--slowdown 3`: 1.12 to 1.15 times, where the target is 1.1. |
| `crowded`, ten at a time on 3 cores each | 60 of 60 right. The median isolation took at most 1 round, and no p99 was over the virtual engine's. |
| `policies` | None of 16 was real time, and each named a controller. One was inconclusive: a thread that works in every round on every node. |
| `hosts`, three runs | All held. The slow host took 1.4, and the seven others were real time. |
| Tarnvale on 16 cores, three runs | Real time in all, at 1.000. Isolation: median 1, p99 4.6 to 4.7. |
| surge's first 1,100 rounds, 500 controllers on 8 cores | 1.000, 1.000 and 1.008 |
