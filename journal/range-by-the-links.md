# `range` by the links alone

This continues [the attempt that was undone](range-wins.md).

## The problem

The first promise assumes only that no honest node has more than `f` compromised neighbors. The controller trusted any majority of the island, and the judge excused the rest as `minority`.
On six of Tarnvale's link graphs, 8 to 11 liars of 16 fit inside `f`. With nine, an estimate lay 0.48 outside the range, and the run held.
Liars that were down, and a sensor that was just mended, broke `range` inside the old assumptions too.

## The rule

Suppose the readings false from one end on, and add each node with over `f` such neighbors, until this node has over `f`. One of those readings is then a healthy node's.

The earlier attempt used this on every graph, and 58 of 500 feeders with no fault disagreed. That was no flaw of the rule. Links that are not (`f` + 1)-robust have two groups whose nodes each have at most `f` neighbors outside,
and each group must stay in its own range. So only there does the survey also stop at half of the island, and only there does `range` assume `healthy_majority`.
That counts hijacked nodes that are down, since their keys may be in use: `tests/judge/test_conflicts.py` has the worlds. It no longer depends on who can reach whom, so `range` is now judged in a piece that liars outnumber.

## A sensor that was just mended

Its last reading counts for 130 rounds, and with one new liar that makes two. Counting such a node as compromised for 200 rounds would have been the easy way, but I found no two worlds that force it.
At each instant some value suits every node, and nodes that knew each other's samples of one instant could all report it for 200 rounds. So the judge does not count it, and the controller must cope.

A node therefore counts only for what it has said from before a moment until after it. These are runs of 202 fuzzed islands with robust links and up to 24 nodes, with 39 load steps, and of Tarnvale:

| a node counts for | failed | mean rounds until estimates agree | Tarnvale: p99 and worst |
|---|---|---|---|
| (the release) | 1 | 19 | 27, 30 |
| its newest reading, with shares kept to a common interval too | 1 | 32 | |
| its newest reading | | | 27, 30 |
| all since the oldest reading's date, with that common interval | 1 | 57 | |
| the same without it | | | 32, 71 |
| that, or all since the median date, with the common interval | 1 | 43 | |
| **the same without it** | 1 | 32 | 27, 30 |
| four dates | | | 30, 30 |

The mean of 32 is mostly one step that took 353 rounds, and never settled in the release. Five steps took 13 to 42 rounds longer.
On 334 islands whose links are not robust, this wait left 3 failures at 3, and mended both expected failures of a mended sensor. So it is used everywhere, and the older waits are gone.

The fuzzer saw no cost, but two kept cases did:

- **A median that drifts.** One end moves with a new reading, and the other only with the next, 80 rounds later. Ends were kept for 60 rounds. Now each is kept for as long as its readings back it.
- **Voltmeters with steps of 7 V.** Readings flip, so nothing lasts. The release holds on 15 of 15 seeds, and the wait held on 2.
  Letting each node count for its own last 30 rounds, slower easing and more frequent surveys mended the kept seed in turn, and not the others. I should have tried other seeds first.
  Now one step counts as no change, and 14 of 15 hold; the other is 9% over. So with such sensors, a mended one and a new liar can still move an estimate by one step.

[A later entry](mended-readings.md) mends that step, and has the broken sensors that took the island outside the assumptions before they were mended.

## The lean toward nominal

I first dropped it on robust links. Of 219 fuzzed islands with such links, none needed it. But two tests with no liar failed: a pair that is cut off, and five nodes of which one is paused.
Without one node, barely robust links leave two groups again, and `test_with_a_node_down_robust_links_leave_two_groups_that_must_lean_to_agree` runs the three worlds.

Keeping the old lean would have let a majority of liars hide any sag. So a node on robust links leans only if the newest readings leave no voltage for all, only into the gap between the groups, and only once it has listened for a reading's life.
If all healthy nodes are on its board, that gap lies inside their range. The judge's exception is as narrow: some group outside the node's piece must be closed. Healthy nodes that all run and connect leave none, whatever liars do.

## The campaign, and easing the reported share

My own trials of a few hundred runs showed no cost, and were too small. The first campaign had the seeds 81,000,000 to 81,004,999 in both draws, under one judge.
The release failed 43 usual and 66 wide runs, and this rule 49 and 72. The release broke `range` once, and this rule never. All the new failures were estimates apart, and 20 of the first 25 were on links that are not robust.
There the median has no slack, so the wait leaves a gap as wide as the median has drifted, or as liars flip it.

These are the 135 runs, of the first 8,810, in which either controller used over 0.9 of the tolerance:

| | failed |
|---|---|
| the release | 60 |
| the rule | 72 |
| with a memory of 60 or 100 rounds for the common interval | 72, 71 |
| with that of 60, and a third moment | 71 |
| with the reported share eased by a quarter, or an eighth | 56, 47 |

So I could not close that gap. Easing mends a different and older failure, the [jump of the median](bugs/share-estimates-part-as-the-median-jumps.md), and changes nothing that a node sends or steers by.
Eased by 0.12 a round throughout, the report trailed a load step by 0.13. Tarnvale's estimates then agreed 19 rounds after a step in the median, where it was 14, and four nodes "agreed" after 0 rounds as they all trailed alike.
That flatters the controller, so the report now trails by at most 0.02, and moves of up to 0.0005 pass at once. Of the 152 such runs in the whole campaign, that leaves 61 failures, against 81 without easing and 68 in the release.
In Tarnvale the median is 14 again, and the worst step takes 33 rounds where it took 30. Its rows need `sent_share` in 13% of the rounds, where it was 0.6%.
The estimates that nodes send part as often as before. These seeds chose the easing, so it still needs a campaign on fresh ones.

## The attack search

With `--liars 15`, 160 trials each on the six link graphs of Tarnvale that allow a majority of liars found no failure. Their gangs were the largest possible: 8 to 11 of 16.

## Cost

A first survey cost 15 µs a round in an island of 64, as it looked at every node after each step, and kept past readings as tuples. It now notes only the nodes that a step crowds, and surveys shares only toward where the estimate is.
In a virtual run at rest on a busy machine, a round of an island of 6 went from 5.7 to 7.7 µs, and of 16 from 7.4 to 9.8, with the day's other changes to the screen. In one of 64, `perf` gives the survey about a tenth of the run.
One survey in ten rounds would be cheaper for small islands, but nodes then act on one reading up to ten rounds apart, which parted the estimates with stepped voltmeters.

## The paired campaigns

**The first had more failures than the release.** The table has the seeds 81,000,000 to 81,004,999, with and without `--wide`. The controllers are those of 1e1ff3a and of the release 9cd4876. Each ran the same scenarios, and one judge judged them all.

| runs, of 5,000 | usual | 9cd4876 | wide | 9cd4876 |
|---|---|---|---|---|
| **failed** | **49** | 43 | **72** | 66 |
| failed, with no hijack and no `disk` event | 1 | 2 | 13 | 11 |
| failed, with no event | 0 | 0 | 7 | 5 |
| `range` | 0 | 1 | 0 | 0 |
| `hold`, `stale` or `durable` | 0 | 0 | 0 | 0 |
| `caught`: a broken sensor stayed trusted | 2 | 2 | 1 | 1 |
| `caught`: a mended node was trusted late | 0 | 0 | 1 | 1 |
| `agreement`: share estimates apart | 24 | 22 | 35 | 33 |
| `agreement`: voltage estimates apart | 13 | 7 | 8 | 1 |
| `agreement`: true shares apart | 6 | 6 | 19 | 19 |
| `agreement`: mean voltage off | 0 | 0 | 6 | 6 |
| `safe`: a bus, with no cause | 6 | 6 | 8 | 8 |
| `safe`: a converter, with no cause | 2 | 2 | 1 | 1 |
| unsafe with a cause, which is no failure | 361 | 360 | 420 | 420 |

A run can fail in several ways. Neither controller left a plain lie uncaught, or raised a false alarm in 977 million link-rounds.

The next controller also [eases its reported share](../docs/controller.md#what-a-node-may-report), which 1e1ff3a did not. In 152 of these runs, the estimates of either controller used over 0.9 of their tolerance.
The eased one fails 61 of those, 1e1ff3a 81 and 9cd4876 68. The easing was chosen on them, so that is no fresh figure.
On fresh seeds, it fails 12 of 1,345 usual runs and 29 of 1,200 wide ones, and 9cd4876 fails 13 and 29. Voltage estimates part in 8 of those runs, against 4.

**The second has fewer,** by too little to call it a gain: 109 against 118 of 10,000. Its table is below, for the seeds 88,000,000 to 88,004,999. 82 runs fail under both controllers, 36 only under the release's, and 27 only under 204cc685's.
All 27 break `agreement`, most by under 0.001. Voltage estimates part in 26 runs against 11, which is too many for chance, and share estimates in 52 against 71.

The release's runs were judged at 97bd1b81. The judge then allowed more in two places, so its 119 failures were run and judged again at 204cc685, where one passed. The first 403 pairs had been run before, and nothing was tuned to them.

| runs, of 5,000 | usual | 9cd4876 | wide | 9cd4876 |
|---|---|---|---|---|
| **failed** | **40** | 43 | **69** | 75 |
| failed, with no hijack and no `disk` event | 0 | 0 | 8 | 8 |
| `range`: an estimate | 0 | 1 | 0 | 2 |
| `range`: an asked share | 0 | 0 | 0 | 1 |
| `stale` | 0 | 0 | 0 | 1 |
| `hold` or `durable` | 0 | 0 | 0 | 0 |
| `caught`: a broken sensor stayed trusted | 2 | 2 | 3 | 3 |
| `agreement`: share estimates apart | 23 | 30 | 29 | 41 |
| `agreement`: voltage estimates apart | 11 | 6 | 15 | 5 |
| `agreement`: true shares apart | 3 | 3 | 17 | 16 |
| `agreement`: mean voltage off | 0 | 0 | 4 | 4 |
| `safe`: a bus, with no cause | 4 | 4 | 5 | 5 |
| `safe`: a converter, with no cause | 1 | 1 | 4 | 4 |

[A later entry](common-voltages.md) mends the voltage estimates, and has the third campaign.
