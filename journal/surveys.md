# Estimates follow surveys, not counts

This describes the census, which [one small law](small-law.md) replaced. Its code and experiments are at 199df50.

## The problem

At 923bc24, 83 of 18,000 fresh fuzz seeds failed. I printed every count that the two disagreeing nodes had made in
fifteen of them. In about half, the nodes had not merely counted at different times. They had counted *different readings*:

- One neighbor behind a slow link missed the first count of every census, so each figure jumped twice (1000869).
- A census was dropped once the next was counted, so a late reading reached only the nodes near its origin (1001976).
- A cut healed, the liar's reading came first, and for one round it was half of the census (1002003).

No smoothing helps when the data differ for good.

## Options

| option | outcome |
|---|---|
| Let neighbors pull harder on each other. | Not built. One honest neighbor looks the same as one liar, so its pull cannot exceed what a liar may have. |
| Count each census once, at a fixed age. | Not built. It slows steering, and a reading that is later still splits the nodes again. |
| Take all news out of the estimates. | Not built. They would always agree, and no longer mean anything. |
| **Keep counts for steering. Give estimates each origin's newest reading, on fixed dates, and relay that reading however old its census.** | Shipped (04e81b0). |

Of the 74 failures of `agreement` and `range` in that set, 34 went with this alone. That flattered it: on 6,000 fresh
seeds it gave 17 such failures where the old code gave 21. The rest were a grid that really moved (consistent-steps.md, thin-census.md).

A stale reading has a price. The fence that holds it expires 180 rounds after *that* reading, so a member may be at most
96 rounds stale. Surveys cost about 8% more CPU in the virtual engine, before those that repeat the last were skipped.

Mixing dates also broke the fence's premise, as a review showed. Two liars that were never in reach together could be half of
one survey (`two-liars-take-turns`). Since bdf33cc an old reading stands in only if everybody else in the survey took part in its census.

Over 12,000 fresh seeds, all of this work together took the failures from 57 (980cc96) to 47 (a565fda), under the same judge.
Without the runs of long delay spikes that is 39 to 30.

## Two fences

The old rule asked whether a census was close enough to secure, and then believed all of it. Now each survey has a fence
that is provably sound, with the whole island as its denominator, and a hopeful one that waits. The wait starts anew at each
change of members. Dating a return by the reading's epoch was wrong, since the first to arrive can be 150 rounds old.

## What failed

- **No hopeful fence of the share for a node with at most `f` trusted neighbors.** Most breaks of `range` are of such a node, alone with
  a liar. In 5,000 seeds it ended the two such breaks, and took all failures from 16 to 67: honest leaves of small pieces need that fence.
- **A longer delay for wide islands,** 8 rounds a hop. No gain (47 against 48 of 600), and at 64 rounds a fence could expire
  before the next survey was final.
- **Taking a large change at once only as far as the node's own share had moved.** 29 against 30 of 133 hard seeds.
- **Weighting quotes by their age.** Not built: stored evidence is re-checked with the rule, so the rule cannot change. The
  input leads instead. That made the lag exact in a unit test, and gained little in whole runs (5 against 6 of 466).
- **The nominal voltage as a minority's figure** keeps a pair in range when a liar's bus is extreme, and takes it out of
  range when the healthy buses all lie to one side (1054093). It stayed, since liars choose to be extreme.

## A trade that is not free

Damping news up to 0.08 of share in place of 0.04 took 192 hard seeds from 64 failures to 51. It also makes the estimates
say less. I took 0.06. Likewise 0.05 of each step is blended, where 0.08 held more seeds and 0.03 fewer.
