# Share estimates part by a little over 0.005 when the board's median jumps

The fuzzer and the search found it, on thin boards and under liars that move the median. The jump reaches the nodes in different rounds.

**Open.** I eased the aim, within a band around the median. Of 111 marginal runs, 14 have estimates apart; a band of 0.04 at 0.12 a round left 8, and 0.03 at 0.15 left 9.
Both broke `three-full-disks-on-a-thin-board`, and the first two more kept cases, so neither is kept. The kept attack in which a liar withholds an order now holds, though no rule was aimed at it.

Easing had hurt because each estimate's input was clipped within 0.02 of its node's own share, which a drifting median reaches at some nodes first. That is now 0.04.
With 0.06, and the aim eased by 0.15 within 0.03, 4 of 30 marginal runs part, against 8. But `three-full-disks-on-a-thin-board` fails again; it does on half of its seeds anyway. A limit on the aim's rate failed 16 of 16 runs with a drift.

A second try, after the law's other mends, used 66 marginal runs of which 18 had estimates apart. Six pairs of easing and band left 14 to 19. The best, 0.12 within 0.02,
broke `three-full-disks-on-a-thin-board` once more, and `three-driven-converters-fill-the-buses`, so it is not kept. Two causes that passed for this one are mended: [a drifting share](a-drifting-share-drags-its-estimate.md) and [meters in a minority](meters-in-a-minority-ignore-their-error.md).

The reported share is now [eased](../range-by-the-links.md#the-campaign-and-easing-the-reported-share), which leaves the steering alone. That mends some of these runs.

## Most of what is left is the report's clip

I recorded what goes into each report in 86 marginal runs of the four fuzzers, and worked options out from those records.

| the reported share | runs with estimates apart |
|---|---|
| as it is | 61 |
| with no clip, which breaks `range` | 18 |
| the best that any rule could do inside today's safe intervals | 21 |
| eased half as fast; or that, and within 0.04 | 59; 50 |
| with a node's own samples safe for 185 rounds, not 60 | 54 |
| inside the survey's common ends, as the voltage is, kept for 60 rounds | 54 |
| that, and eased half as fast | 47 |

So the median's jump is under a third of it. In another third, two nodes' intervals do not meet, as a node that cannot move or only creeps has too few to vouch for the rest.
In the others they meet, but the estimate has drifted out of one.

The last two rows were built. On 177 marginal seeds, which included runs that passed, they mended 4 and 7, and newly broke 17 and 11. Neither is in.
In the records, the common ends often cross, and differ between nodes by more than the estimates do.

The expected failure is `test_stealth_beside_a_drifting_sensor_a_full_disk_and_a_crash`, on one seed of three.

## A third try

This was the first failure in 41 of the 99 runs that failed among 8,800. In most of the 14 that I traced, the median drifts, and a node that cannot follow has proof only of where it was a turn or two ago. So I tried to let all trail.
These options were worked out from records. The first 25 failures guided them. The 14 are those of about 2,700 other runs.

| the reported share | mended of 25 | mended of 14 | newly broken among those 2,700 |
|---|---|---|---|
| delayed by 30 rounds, or by 50 | 9; 10 | 6; 6 | 3; 9 |
| delayed by 30 while shares stay 0.03 apart | 8 | 6 | 2 |
| inside what every node can have kept, within 0.01 | 11 | not run | 1 among 130 others |
| every move eased by 0.06, or by 0.03 | 4; 8 | 5; 6 | 0; 2 |

Easing every move would put a second estimate in nearly every row. So what I built eased by 0.06, and let 0.00025 pass at once. It mended five of the 99, and broke one.
But it parted an honest chain by 0.0063 in `tests/judge/test_two_worlds.py`, so it is not in.
