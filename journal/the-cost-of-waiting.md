# What time that waits costs, and where its controllers run

## The problem

In [the runs of 10,000](ten-thousand.md), a round cost 158 to 173 µs where time waited, against 144 in strict time.
On 16 quiet cores, 1,920 controllers cost 121 to 123 µs against 108 to 111, and kept the cores only 80 to 84% busy.

A profile of 500 controllers on four cores put the extra CPU in the plants: 10 µs for each controller, against 3.6.

- A third of a plant's time is the futex call that wakes its controllers. In strict time a timer does that work, on nobody's account.
- A plant slept five times in a round, on each other plant's hold in turn and then between polls.
- The plant's step is no serial stage. Plants take turns, so other islands' controllers run meanwhile.
- Linux does not run woken controllers in order. The last of a plant's often ended 5 to 13 ms after 95% of them had. No plant may get a round ahead of another, so the other cores then run dry.

## What was tried

The rows on four cores are from a shared machine, where the same build varied by a fifth. Those on 16 are from a quiet one, three runs each, without attacks.

| change | what it did by itself | kept |
|---|---|---|
| A plant sleeps only on the hold that is to be lifted last. | 4.0 to 4.6 sleeps in a round, from 5.1 to 5.3 | yes |
| A controller reads its CPU clock after each tenth of a round of work, and its cells share a cache line. | Within the noise; timed with the row above | yes |
| Each core gets one long run of neighbors, not shifts of 8 (16 cores). | 110 to 120 µs, from 129 to 145; 78 to 82% busy, from 81 to 84 | as two runs a core |
| One controller in 8 is not pinned, and lateness moves none (16 cores). | 85 to 86% busy | as one in 6 |
| None is pinned (16 cores). | 79% busy | no |
| Plants are batch tasks, so that a poll interrupts no controller. | 7% slower, in 12 pairs within one run. I had taken those interruptions for the cause of the stragglers. | no |
| A plant may get 2 or 8 rounds ahead of the others. | 87 to 88% and 90 to 91% busy, from 84 to 85, for about half as many sleeps again. Crashes, orders and stops are dated by one round for the host, and would each need another rule. | [later](noisy-hosts.md) |

I did not build a way to move controllers off a core that a hypervisor has taken. The one that is running there cannot move, and on a full host there nearly always is one.

## Long shifts against short ones

Commit cfd4a64d, with and without 97bd1b81, on a quiet machine of 32 cores. There are three seeds, and the two builds ran side by side on separate cores, or for *surge* one after the other.

| workload | slowdown: shifts of 8 | slowdown: long shifts | p99 ms to isolation: short; long |
|---|---|---|---|
| 800 uneven, all attacked at once, 8 cores | 1.64, 1.74, 1.60 | 1.45, 1.46, 1.37 | 294, 458, 293; 292, 236, 282 |
| 500 of the same | 1.008, 1.005, 1.008 | 1.000, 1.011, 1.001 | 112, 127, 128; 115, 102, 115 |
| *surge*: 500, some in dense islands with swinging loads, 8 cores | 1.00, 1.01, 1.02 | 1.10, 1.06, 1.13 | 127, 124, 65; 236, 151, 92 |
| 1,920 in islands of 16, 16 cores | 2.47, 1.69, 1.91 | 1.80, 1.76, 1.75 | 270, 241, 246; 263, 248, 224 |
| Tarnvale, 16 cores, one seed | 1.000 | 1.000 | 48; 46 to 48 |

Long shifts gain about 14% where a host is too small, which is when waiting costs most. They lose 5 to 10% on surge, probably since its dear islands then lie on few cores. I kept them.

Two targets are missed. On 16 cores the run keeps them 79 to 80% busy, not 85%; on 8 it is 88 to 90%. A round there costs 119, 116 and 117 µs, against 103, 113 and 100 at `--slowdown 3`, where the target is 1.1 times. The other 16 cores were in use meanwhile.
Three of the six strict runs of both builds were inconclusive, and all that waited held.

## In turn with 9cd4876

These are the trials of `experiments/live_time.py`. The first three rows are from the quiet machine, at cfd4a64d. The others are from four shared cores, at earlier commits of the same day.

| trial | 9cd4876 | now |
|---|---|---|
| `crowded`, 60 runs on 3 cores each, in batches of 20 | 39 right. None of the 20 frozen runs was, and one other gave no result in 200 s. | 60 right. The median isolation took at most 1 round in 57, and each p99 was at most 1 over the virtual engine's. |
| surge's first 1,100 rounds, slowdown | 4.0, 2.3, 2.4 | 1.10, 1.06, 1.13 |
| Tarnvale on 16 cores, slowdown (the old runs took turns with an earlier build) | 1.7, 1.3, 1.06 | 1.000 in all three, and real time in two. Isolation: median 1, p99 4.6 to 4.7, and 4.7 on the virtual engine. |
| `hosts`, three runs | Two inconclusive, and one slowed all eight hosts to 1.4. | All held. The slow host took 2.1, and the seven others were real time. |
| `stalled`, 5% of each core | 5.4 to 11.1 | 1.00 to 1.02 |
| `stalled`, 20% | 8.1 to 12.8 | 1.38 to 1.67 |
| `policies` | None of 8 was real time, and none named the code. | None of 16 was real time, and each named the code. Eight had the work in a thread or a child. |
