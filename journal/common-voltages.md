# The voltages that all may report

## The problem

With [`range` by the links](range-by-the-links.md), voltage estimates parted in 26 of 10,000 fuzzed runs, and in 11 with the release 9cd4876.
In six of the first seven that I traced, the estimates that nodes sent agreed. The clip of the report parted them, so it could be mended without touching the law.

| cause | what happens |
|---|---|
| A node's own proof of a lie counted in its survey. | It then works out other nodes' ends as if they had that proof too. So it takes a wider interval for common than they do, for as long as the liar has at most `f` accusers. |
| The common ends cross while a median moves, as readings must last to count. | All then aimed at the low end, which is the furthest from what the nodes below may report. |

## The method

A report changes nothing that a node sends. So I recorded what goes into the report in each round, and worked each option out from those records. For the rule as it was, that gave the run's own margins.
The runs are 5,591 from the seed 88,002,100 on, usual and wide by turns, and the 14 of 3,955 earlier ones that had used over 0.8 of the tolerance. Options were tried on those in which any of four rules came near half of it.

| rule | runs that fail | that use over 0.8 of the tolerance |
|---|---|---|
| as it was | 22 | 33 |
| meet half way between crossed ends | 18 | 28 |
| a second survey, without own proof, for the common ends | 15 | 24 |
| one survey, without own proof | 15 | 24 |
| **that, and meet half way** | 10 | 18 |
| the same, eased half as fast, or a quarter as fast | 11, 21 | 17, 35 |
| the same, with an end that widens by at most 0.0003 a round | 38 | 52 |
| without own proof, and only the board's interval by count, much as in the release | 27 | 40 |
| without own proof, and inside both intervals | 10 | 18 |
| no clip at all, which breaks `range` | 7 | 11 |

I expected slower easing to hide that nodes hear a reading in different rounds. It made things worse.
Keeping inside both intervals does as well as the chosen rule, but reports the median voltage in place of the mean.
One survey without own proof also gives the shares' ends. It supposes less, so they stay safe.

## What is left

Three of the ten are on robust links. In one, a reading lasts at only some nodes. In another, a lean toward nominal runs out before it is renewed. In two others the sent estimates part.
The kept cases are `own-proof-widens-the-common-voltages` and `the-common-ends-cross`.

## On fresh seeds

[The manual](../docs/fuzz.md#results) has the table of the seeds 77,000,000 to 77,004,999, which guided no change. At 0d08d7d8, voltage estimates part in 8 of the 10,000 runs, and in 18 with the release.
In all, 104 runs fail against 133. Of those, 75 fail under both controllers, 58 only under the release's, and 29 only under the new one.
At 9f66051d, before nodes signed fewer readings under swinging loads, 103 failed.

The release's runs were first judged by a slightly earlier judge. Its 133 failures were run and judged again at 0d08d7d8, and each failed in the same ways.
One later change to a meter's check of itself is not in these figures. The failures of the attack search at that commit were not traced.
