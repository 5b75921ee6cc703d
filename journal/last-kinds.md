# The last kinds: a floor, a forgery and a frozen converter

This continues [the campaigns](law-campaigns.md). Figures are against c30d28c, compiled.

## The problem

The campaign from 92000000 overloaded one converter without a cause, and missed one forgery. Neither was traced. Of 199df50's scenarios 44 failed,
19 of them with true shares apart beside a full disk.

## A converter at the filter's floor: mended

The share of 1.5 in seed 92001938 had causes: a pause, and then weak lines. The rounds without one are 534 to 555, at a share of 1.03.
The filter sheds no more once its bus is `3 MARGIN` outside the limits, and that bus was at 0.92. Other converters stood at 0.71 and did not help.
Thirteen nodes had just restarted, and a restart forfeits up to 108 rounds of turns. So no board had a majority, nobody had a lift, and the mean stayed at 0.946.

Unless the lines are weak, no bus is over 0.04 below the mean at equal shares. So the floor is met only while the mean is within `MARGIN` of its limit
or beyond, and the missing invariant was that somebody answers such a mean. A minority now keeps the urge for the part of the error that lies
beyond `2 MARGIN` inside the limits, as far as the node's own bus bears it out. Lies can thus move a node only toward nominal.

I drew 200 feeders of 12 to 24 nodes with a heavy step and trips, most of them cut into three (seeds from 93500000). None overloads a converter without a cause, so they show only the price.

| the rule | seed 92001938's converter | of 200: a bus with no cause; estimates apart | otherwise |
|---|---|---|---|
| as it was | overloaded | 9; 0 | The lowest bus of the 24 deepest sags has a median of 0.902. |
| a floor `5 MARGIN` outside | safe | 8; 0 | 0.881 |
| no floor | safe | 11; 0 | 0.778 |
| a minority has the whole urge | safe | 1; 2 | It acts in ordinary cuts, where nodes differ on the mean: 2 new failures in the first 1,000 fuzzed. |
| a minority urges by its own bus beyond 0.03 | safe | 5; 7 | Each node pushes by another amount. |
| a minority urges below a mean of 0.96 | safe | 7; 0 | |
| **the same below 0.97** | safe | 6; 0 | Of 1,500 fresh fuzzed, from 93100000, 12 fail where 13 did. Settling is unchanged. |

The kind is narrow: 80 variations of the shrunk case overloaded no converter under either law. A bus was outside without a cause in 40 of them, and is in 33.
The rule is no bound, as a piece with room may see a better mean than the island has.

It also blunted the attack that the site study's test had found on a battery that cuts its island: from 47% of the room to 10%. With 12 trials the search then settled on
an attack whose harm ranges from 2 to 85% by seed, and the study found no gain beyond its error. With 40 it finds one that does 63% on every seed. The test now uses the default of 48.

## A forgery that is nearly true: pinned

In seed 92004170 the grid rises from 0.919 to nominal in 25 rounds, after an overload. A forger says 0.9843 for one round. The mean is 0.9957, its honest
code would have sent 0.9820, and it does send 0.9840 in the next round. No screen could tell that from the truth.

But the judge measures a forgery against the estimate that the node *records*. That is clipped to the eased safe interval, and was still 0.936, since the
board had not caught up. Seed 93000967 is the same at start-up: it forges 1.0048 for 1.0067, and records 0.9785. So the fault is that a recorded
voltage estimate can trail the sent one by 0.05 for some rounds. That clip is what makes voltage estimates agree. The judge stays as it is, and the case is a strict `xfail`.

## A frozen converter: no rule keeps the promise

A converter that cannot commit may not move. The others can match its share only by moving the mean, and `agreement` asks for that wherever 0.01 would do.
This is the largest kind: 17 of the 34 failures of seeds 93000000 to 93001999 are true shares apart in a run with a full disk.

A frozen converter looks just like one that a liar drives. So a rule that follows the one by up to 0.01 lets the other move the mean as far,
and the same promise bounds the mean by 0.01. Voltmeters that are all off by their stated 0.001 then break it, and so do the 0.004 that three unnamed liars can add today.

I built the rule to see what a part of it buys: `experiments/follow-the-frozen.patch`. A reading says that its node is frozen. The others aim
at the mean that would have suited it at the reading's date, up to a greatest shift. The patch takes the shift off the voltage estimate, so
a kept form would need a field in the message too. The last column has two `stealth` liars and a driven converter that claims a full disk, on 30 islands of 16.

| greatest shift | still fail, of 199df50's 19 | of 18 from 93000000 | liars move the mean by: median, worst |
|---|---|---|---|
| none | 19 | 18 | 0.0006, 0.0022 |
| 0.003 | 10 | 7 | 0.0034, 0.0044 |
| 0.005 | 9 | 6 | 0.0053, 0.0061 |
| 0.009 | 5 | 7, one by the mean | 0.0092, 0.0098 |

So 0.003 mends half of the kind, and gives any one liar most of the 0.004 that three may have, for good and with no way to name it. 199df50's scenarios
would still fail some 35 times, against a target of 10. I left it out. Where full disks are likelier than liars, it is the better law.

Twelve more of 199df50's failures have a long full disk and share *estimates* apart. In most, the frozen node's estimate rests at the end of its safe
interval while the others' shares drift past it. `range` forbids either side to cross over.

## Easing a thin board's median: no gain

Share estimates apart are the next kind. [Easing only the reported share](range-and-strides.md) had helped, so I eased the aim, which is sent and steered by:
by `EASE_PER_ROUND`, and never over `REACH_SHARE` behind the median (`experiments/ease-the-aim.patch`).

| eased | estimates apart, of 23 marginal scenarios on two new seeds each | the grid is right after a step, 16 nodes |
|---|---|---|
| never | 21 | 32/44; with three isolated, 29/45 |
| always | 11 | 40/51 |
| with any node missing | 11 | with three isolated, 37/64 |
| with a quarter missing | 11 | not run; it is off there |
| without a majority | 18 | not run; it is off there |

With a quarter missing, the 2,000 seeds from which I had taken those scenarios went from 11 such failures to 7. On 1,500 fresh ones, from 93100000,
it mended 3 and broke 4. It trades gaps of 0.005 for larger ones, as the lag slows a minority that is already creeping. Scenarios that are chosen for failing
show only the gain of a change, even on new seeds.

## What the next 5,000 showed

Seeds 95000000 to 95004999 at 51133c2 had three kinds that the campaigns before had not. All three fail at c30d28c too.

**A node wakes overloaded on a slow disk (95000266): mended.** It had been paused with a move uncommitted, so its commit was overdue at once. It was `ok`,
but could not shed until a sync of 50 rounds had ended, and stood at up to 1.21. A setpoint does not move in a pause, so those rounds no longer count
toward the 96, unless a write then fails. I tried it on 400 islands of 6 with pauses at the edges of disk faults (seeds from 93800000), and on some 1,080 of the 5,000,
among them all in which one node has both.

| the pause does not count | of the 400: mended, broken | of the fuzzed |
|---|---|---|
| ever | 1, 1 | 1, 1 |
| **unless a write fails** | 1, 0 | 1, 0 |

The first form lets a node on a full disk steer on and fall back later, and the island has less time to recover from that.

**A hijack as two nodes restart (95001904) breaks `range`,** by 0.00011 toward nominal. Six of 11 nodes are on the board, and one starts to lie a round after two others
have restarted. Those two make the piece a majority, but have not signed yet. This is [the returning node](range-and-strides.md) that only made-up attacks had shown.

**A leaf is `degraded` for six rounds (95001330).** At 20% loss with spikes of 8 rounds, nothing timely came over its one link for 18 rounds. `hold` allows it 20, and it keeps
three for its own lateness. I left that.

The search from 95100000 failed 6, 63 and 375 times with one, three and seven liars, and in none of the gravest ways. Four files were kept with one liar, three of them a `drive`.
In two the true shares part; in the one that I traced, the driven converter holds a bus near its limit, which is a pinned kind. In the other two a cut island's estimates part by at most 0.0061.
All four, and both kept files with an unsafe bus, give the same figures at c30d28c.

At 0ad79f5 the same 5,000 seeds fail 54 times, where they failed 55: only the waking node has changed. 199df50's scenarios fail 46 times, against 44 at 85ca371.
The soak from 95200000 had no false alarm in 10⁹ link-rounds. Each of its six failures of `agreement` has a converter on a full disk at one end of the spread.

## Two tests

The `threshold` baseline was excused from breaking a promise in the outside check, though it breaks one in both scenarios. And one `xfail` put a bus's sag down
to overloads "with or without a liar". Without the liar that bus is outside for 50 of 200 rounds, and with it for 63: the overloaded node holds while `Dawdle`
keeps its only neighbor joining. Each is now a test of its own.
