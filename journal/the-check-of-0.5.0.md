# The check of 0.5.0

A model that had written none of the product ran the compiled system while controllers, hosts and the store failed. It recorded what it sent and what came back, and held that against each promise.
It took over the driver of [the second check](the-second-check-of-failing-hosts.md), [experiments/host_faults](../experiments/host_faults), and also reviewed the tests that were changed for this release.

## The promises

The lists of [the first](host-faults-from-outside.md#the-promises-and-how-each-was-checked) and [the second check](the-second-check-of-failing-hosts.md#the-promises) still apply. They cover the seven promises of a run, the one verdict, orders, takeovers, stores, feeds, relays, batteries and replay.
These are in the manual too, and were not checked before. Seeds from 5000 on draw them.

| promise | check |
|---|---|
| A flaw is `broken`, also just after a takeover or a resume. | Three policies go wrong 0 to 150 rounds after each restart: one estimate out of range, a false isolation, or an overload. Each records when it did, and its promise must break. |
| Strict time can cost the verdict, but never makes it wrong. | A quarter of the runs have a `--slowdown` of 1 to 2 on crowded cores. They may be inconclusive, and all other checks apply. |
| No failure takes back what the live page has shown. | Each host's page is asked every 0.7 s. Its rounds never go back or beyond the end, and the folder has its isolations and breaks. |
| Host 0's feed tells of the whole fleet. | If that host ran throughout, it has told each pair's isolation, and no isolation twice. |
| A controller that is stopped or killed from outside is a measured fault. So is real loss within a host. | Stops of 30 ms to 1 s, kills, and a firewall that drops 10 to 100% of one host's datagrams. No sound island may break. |
| With a store, the same command goes on after all disks are gone, even without `--resume`. | All checks |
| An order that comes late begins late, and `events` has that round. | Each island's load against a calm run that has its orders in those rounds, and the second checker's sum of currents |

Three scripts beside the driver used its checks:

- **Late orders.** The store is silent for one host for 4 s, so an order passes an event of the file on the same nodes. Ten pairs of kinds ran, and later twelve with a takeover, a restart or `--spread`.
- **Knots.** Up to six sound islands have events of all kinds within 20 rounds of each other, while hosts fail up to eight times. So most gaps fall into a knot.
- **Lasting nuisances.** Five sound and three flawed islands run on one machine under real loss, stops, freezes or busy cores.

## Seed 3409

The second checker had said that an island's currents did not add up. Its plant was a user's, with capacitors, so I first suspected the checker. But the gap was 0.08 for 847 rounds, which is just the difference of two loads.
An order for round 608 had come in round 1103, after the file's step in round 610. The plant kept the load with the later `at`, while `inject` and `events` said that the order had begun. So it was the product.

The driver's own check of loads had agreed with the plant, since its calm run also went by `at`. Other kinds of event had the same flaw, and gave the wrong verdicts below.

## What the driver had let pass

| earlier change | judgment |
|---|---|
| Hosts that an outage has ended start again together. | Right. Each needs the others' votes. |
| A run moves to new machines only with `--resume`. | Right, since their `--out` differed. But it left the loss of all disks without that flag untested. That is now a fault of its own. |
| A refusal's advice to `gather` is followed. | It hid a missing `summary.json`. With `--resume`, that fails the run again. |
| An isolation may take 100 rounds to come back after a lost disk. | Right, as promised. The same commit let any order be kept without its end. Now only one that outlasts the run may. |
| The second checker's findings about currents are left out if the run has a relay. | Too wide, as it could hide the bug of seed 3409 on any island. They are now left out only for an island with a trip. |

I changed four of my own checks after they had failed, and nobody else has reviewed that.
An order that outlasts the run has no end. `explain` rightly refuses a planted false isolation. In strict time, missing rows may leave a planted flaw inconclusive. The calm run takes each load in its real round.

## Findings

| found | kind | by | outcome |
|---|---|---|---|
| A late `load` was confirmed and recorded, but never applied. An overload that broke `safe` on two islands left the third `held`. | **False pass** | Seeds 3409 and 5022; late orders | Mended |
| A late `cut`, `restore` or `reinstate` was judged in its planned order. That broke `agreement`, `hold`, `stale` or `caught` for sound controllers. | **False `broken`** | Late orders | Mended |
| For 200 rounds after a gap of rows, an estimate of 1.2 per unit was excused, although no controller remembered those rounds. The first mend needed all to restart in one round. | **False pass** | Seed 5007 and six more | Mended |
| A helper was killed just after a brief crash of its node, and took the restart with it. The node counted as down while its neighbors heard it, which broke `stale`. | **False `broken`** | Seed 5024 | Mended |
| A host on notice was still there after 30 s, while a shared folder hung. | Delay | Seed 5057 | Mended |
| Time ran through the hijacks of a helper that had been cut off in one direction. | No verdict | Knots | Mended |
| Two hosts that could not reach each other both made the folder, and one failed. A host printed tracebacks as it left. | Noise | Seeds 4014, 5056 | Mended |
| A late hijack that the file's reinstatement has passed never runs. An order that `inject` calls too late is still kept. | No verdict | Late orders; seed 5056 | Open |
| With `--spread`, a brief event is missed by a helper that is frozen, or cut off from all. | No verdict | Knots; seed 5032 | Open |
| With `--spread`, a cut between just two of three hosts loses over 2 s of a helper's rows, even with a store. | No verdict | Knots, 2 of 2 | Open |
| An event on a crashed node counts as not simulated if a gap prolongs that crash. | No verdict | Knots | Open |
| A kill of a controller while an epoch starts fails its host, and the error names round 0. The same command goes on. | Noise | Seeds 5007, 5021, 5114 | Open |

In seed 5123, a confirmed order did not run in strict time with `--spread`, in a run whose verdict named its missing rows. In 5131, a joining node's setpoint moved by 0.000004 at a takeover. I traced neither.

No run lost a shown isolation, mark or break, or ran a round twice. The pages and feeds had no finding.

Some failures were the checkers' own. The second checker did not know that `restore` ends a cut, and took a restart's rounding for a move.
The driver restarted a host as the run ended (5043), and three times expected four hosts to outlast a second loss while the first was still away (5070, 5099, 5118). Voters never become fewer, so that leaves half of them.

## Counts

Seeds 3409, 4000 to 4014 and 5000 on followed the code as it was mended. Two or three runs at a time shared 5 cores with the other scripts, on a machine whose load average passed 250 on 32 cores.
Three runs were lost to the driver's set-up, and repeated.

| commit | hosts' disks | folder | MinIO | one machine | runs | passed every check |
|---|---|---|---|---|---|---|
| c8c65770 | 17 | 13 | 11 | 4 | 45 | 36 |
| 72786bb1 | 7 | 4 | 5 | 2 | 18 | 14 |
| 0fdc77fc | 5 | 3 | 3 | 2 | 13 | 9 |
| 109ee1b1 | 4 | 3 | 3 | 2 | 12 | 11 |
| 8fbb3b29 | 8 | 6 | 4 | 3 | 21 | 20 |
| c29c53ba | 9 | 6 | 7 | 4 | 26 | 22 |
| a8fc570b | 7 | 4 | 4 | 2 | 17 | 14 |
| all | 57 | 39 | 37 | 19 | 152 | 126 |

Of those, 125 had 3 to 7 hosts, which is short of the 200 on 3 to 12 that were the goal. There were also 26 runs of knots, 23 of late orders and 18 of nuisances.

| | |
|---|---|
| Runs with `--spread`; in strict time; with the page; thinned; of over 24 controllers | 46; 33; 31; 11; 83 |
| Confirmed orders; isolations in feeds; answers of pages | 991; 4,947; 5,897 |
| Flaws from the start; flaws after a restart | 53; 120 |
| Strict runs that were inconclusive in some part | 12 |
| Replays that were identical; that ended with a thinned tape; that differ after a helper's lost rounds | 103; 11; 36 |
| Seconds from notice to exit: median, worst but for seed 5057 | 1.6, 5.2 |
| Seconds from a kill to the takeover, at a `--wait` of 8: median, worst | 9.1, 14.5 |

## On the release's source

On 0767cd20, 57 of 71 runs passed every check, and no mended wrong verdict came back. Twenty of them repeated seeds that had failed. That makes 241 runs, 200 of them on 3 to 7 hosts.

| seeds | what failed |
|---|---|
| 5007 | **A false `broken`, still open.** `verify` and the replay broke `durable`, which the run had held. A flawed policy had committed the setpoint's limit again in lost rounds, and the judge takes any earlier commit for a store that went back. How far back it remembers depends on its chunks. To allow all such values would pass a store that really went back, and the rows lack the round of the write, which would tell the two apart. |
| 5055, 5153, 5176 | The run, or a break that had been shown, ended inconclusive. |
| 5021, 5182, 5200 | A host exited with 3, and the run still had its verdict. |
| 5164 | The feed showed planned crashes that never ran. This is not traced. |
| 5022 | The second checker saw a joining node's setpoint move by 0.013. That was its first row after a takeover had restarted it, and it took the setpoint that its converter had all along. |
| 5154, 5185, 5189, 5191, 5194 | Mistakes of the checks, which are not corrected. |

Of the 343 scripts of earlier bugs, 329 passed unchanged on that source, and 14 passed [adapted](the-checks-before-0.5.0.md). Two of those 14 count as set aside, as said below. The adapted copy of `explain-cries…` gave no answer on crowded cores, but its original passed, and is among the 329.
A fresh clone, a wheel and a git URL each installed and ran Tarnvale live, and all seven promises held.

## Tests that were changed

I read each deleted line under tests/ since c8c65770, and the changes of the judge. No test is less strict, and the judge has no new excuse.

A replay's comparison now leaves out arrivals of lies that touch lost rounds. That asks less, but all other tables are still compared, so other behavior still shows.

Of the adapted scripts of earlier bugs, two now test an easier case, since theirs cannot arise. One has a freeze in place of a kill, one does not show that its order came late, and two have another load or timing. The others are as strict.

## Not tested

Real machines, NFS, Amazon's S3, Slurm, metrics, the page in a browser, delayed packets, and fleets of over 56 controllers.
