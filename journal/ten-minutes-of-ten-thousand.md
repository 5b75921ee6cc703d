# Ten minutes of 10,000 controllers

This continues [the first runs](ten-thousand.md). One machine holds a fifth of this fleet, and four hosts show neither the slowest of twenty nor host 0's work for all of them. So two questions need 20 hosts:

1. Do the cheaper round and the cheaper waiting bring the median host within 1.1 times the grid's time, and the slowest within 1.5?
2. After ten minutes, with a host that lost power at the attack, is the verdict conclusive, and does it come within 10 s?

## The runs

Commit 204cc685, on 20 rented machines of 8 AMD EPYC cores (family 25), joined as before. The fleet is the same: 530 islands, and 730 liars that begin in the middle round. Each row is one run.

| seed | rounds | what happened | verdict | rounds to isolation: median, p99, most | wall ms: median, p99, most | slowdown: best, median, worst | µs a round | start, s | s from the last round to the verdict, and from that to the exit |
|---|---|---|---|---|---|---|---|---|---|
| 3101 | 60,000 | host 3 lost power about 12 rounds into the attack, and was back 830 later | held | 1, 5, 6 | 37, 1,175, 1,384 | 1.00, 1.19, 3.27 | 122 | 11 | 8.4, 15 |
| 3102 | 1,200 | `--spread` | inconclusive | 1, 5, 13 | 113, 558, 1,460 | two cells, at 9.4 and 11 | 350 | 27 | 35, 13 |
| 3103 | 2,000 | `--slowdown 1` | inconclusive, 16% of rounds missed | 4, 78, 127 | 41, 909, 3,034 | 1 | 134 | 12 | 10, 7 |

Each run isolated all 730 liars, and no honest node. None fetched the long tables.

**3101 was stopped** after 17 minutes, when 17 hosts had finished and stood idle. The other three had reached the rounds 30,463, 43,091 and 53,298.

**The pace followed the hypervisor.** The two hosts that lost at most 30 s of their 8 cores to it took 1.00 and 1.01. The four that lost 1,800 to 4,400 s took 1.6 to 3.3, and the worst had three quarters of its time stolen when I looked.
Steal does not explain all: one host lost only 224 s and took 1.56, and I did not find out why. Midway, the median host used 73% of its cores.
So the answer to the first question is no, on these machines. I did not repeat the run on them, as it would have measured their neighbors again.

**The verdict came in time,** from the checkpoints, which answers the second question for one run.

**`--spread` gave no verdict,** where four hosts had. A cell of several hosts keeps strict time, so a controller that loses its core for a second leaves a gap of over 10 rounds even at a slowdown of 10.
The gaps that the verdict lists first begin in round 5. No fixed slowdown is safe on such hosts: the cell's time would have to wait, as one host's does.

## What was left

- A controller cannot leave a core that the hypervisor has taken, since the guest does not see that it is gone. Each such stall stops its whole host.
- With `--spread`, the start and the verdict take two to four times their targets.

## The second series

Since then, plant processes may be apart, controllers stay with their plant on one core, and the hosts of a cell wait for each other. One machine cannot show what that gains under a real hypervisor, nor the slowest of twenty. So, again on 20 hosts:

1. Do three runs of ten minutes, each to its end and with a host that loses power at the attack, keep the pace and give their verdict in time? In one, that is host 0.
2. Is `--spread` conclusive with two cells of ten, and what does `--slowdown 1` miss now?

The machines were of the same kind, and one set of them served for all runs. None was replaced. *Steal* is the share of a host's CPU time that the hypervisor took during the command.

| seed, commit | rounds | what happened | verdict | rounds to isolation: median, p99, most | wall ms: median, p99, most | slowdown: median, worst | µs a round | start, s | s to the verdict, and from that to the exit | steal, %: least, median, most |
|---|---|---|---|---|---|---|---|---|---|---|
| 4101, 9f66051d | 1,500 | `--spread` | held | 1, 5, 6 | 106, 696, 787 | two cells, at 5.1 and 5.6 | 246 | 17 | 11.5, 8.9 | 0.5, 9.1, 20 |
| 4102, 9f66051d | 2,000 | `--slowdown 1` | inconclusive, 5.3% of rounds missed | 2, 15, 24 | 28, 160, 241 | 1 | 118 | 10 | 3.2, 7.5 | 0.1, 3.3, 13 |
| 4103, 9f66051d | 60,000 | host 0 lost power 107 rounds into the attack, and was back 920 later | held | 1, 5, 5 | 25, 113, 131 | 1.00, 1.06 | 112 | 8.3 | 3.9, 9.7 | 1.0, 3.4, 18 |
| 4104, e116b2b8 | 60,000 | host 7 lost power 11 rounds before the attack, and was back 970 later | held | 1, 5, 5 | 24, 120, 201 | 1.00, 1.19 | 112 | 10 | 5.4, 13 | 1.1, 2.8, 17 |
| 4105, 32312b58 | 60,000 | host 12 lost power 6 rounds before the attack, and was back 1,080 later | held | 1, 5, 7 | 27, 302, 452 | 1.00, 1.72 | 119 | 11 | 5.9, 14 | 1.2, 2.9, 17 |

These are all the runs of the series. Each ran to its end, and isolated all 730 liars and no honest node. None fetched the long tables, so `verify` has not judged them again.

**Two of the three long runs met every target.** The third missed two: its slowest host took 1.72, and isolation took 302 ms at p99. Rounds to isolation were as usual, so rounds were longer. I did not check on which hosts.

**The two series do not compare cleanly.** The worst host now lost 18% where four had lost a quarter to a half. And the first series' wall ms are too high, as the judge then counted a growing lag twice.

**A mean of 1.00 is not real time.** No cell kept that for ten minutes. The median host was at some time 1.3 to 2.1 s behind, and then caught up.

**Steal does not explain the slowest hosts.** Host 14 lost 18% in 4103, fell 59 s behind and made all of that up. It lost 17% in 4105, and took 1.72. Host 15 lost only 2 to 7%, and took 1.06 to 1.21.
Midway, host 15 used 85 to 97% of its cores and the median host 70 to 72%, for the same work. So I suspect cores that run slower beside busy neighbors. I did not measure that.

**`--spread` is now conclusive,** in about half the time. Its start and its verdict are each 1.5 s over the targets of the long runs. [Stalls set its pace](hosts-that-wait-for-each-other.md#on-real-machines).

**`--slowdown 1` still gives no verdict here.** Five of the 20 hosts kept real time. In strict time, a core that is gone for over 0.1 s leaves a gap that nothing excuses.
