# The site study

## The problem

A planner could learn what two more links were worth only through scripts of their own.

## One figure for harm

Seconds over rating is what a planner fears, but on the harbour it is zero for every lie that was found. Displaced energy misses a
liar that lowers every bus alike. The attack search's own harm is a peak, and a load step hides it. So harm is the mean distance
from the unattacked twin, of the worst bus or converter, as a part of its room. The other figures stand beside it.

A driven converter scores up to 587%, against 98% for the worst lie, and no purchase stops the malware from doing that. In one
ranking it would have drowned everything else, so it has its own table, and a line at the top of the page.

The site's harm is a sum over its nodes. The worst node alone would give no credit for mending the second worst, and a mean would
fall with every meter that is bought.

## The search's luck

With 64 trials a node, one battery scored 30% on one seed and 109% on the next, on the harbour without cloud. Such luck would pass
for a weak node, or a good purchase. Now each node is first searched with draws of its own, all findings start every later search,
and the best of those are tried on all nodes and purchases. Two studies of the harbour under cloud at b3b3f22, with 48 trials:

| | seed 1 | seed 101 |
|---|---|---|
| the three converters that can split the links | 98, 42, 42 | 98, 46, 45 |
| the three PV fields, in the same order | 26, 26, 17 | 25, 26, 24 |
| 8 meters and 15 links remove | 89% | 89% |
| 4 links; 2 links | 46%; 45% | 56%; 48% |
| three single links | 37%, 30%, 20% | 39%, 32%, 23% |

The first took 193 s and 1,682 CPU-seconds with 8 workers. The order holds but for near ties. One piece of advice does not: the four
links were not worth their price on seed 1, and helped on seed 101. So 5% is too little to cover all of the search's luck,
and a lead of 5 to 15% is now [a close call](bugs/study-advice-rests-on-luck.md).

An attack may work with one seed's sensor errors and not the next one's. On a site of four converters, two seeds put a purchase at
18% and eight seeds at 35%. So the default is eight, and the page gives the range.

## What to put first

The first page said "buy this first" of meters for 47,000, while one link for 1,400 ended every unsafe run (the prices are made up).
It now names both the purchase that removes the most and the best value.

Purchases are tried alone. A greedy order would take a study for each step, and would never find meters, which work only in pairs.

## The search, in order

Each node is attacked for `--trials` runs. What hurts through one node is then tried on all others and with every purchase, and searched further.
The three worst run on the fresh seeds, and the worst of those is reported. New meters count among the nodes whose harm is summed.
