# The update rule, and what steers the setpoint

This describes the census, which [one small law](small-law.md) replaced. Its code and experiments are at 199df50.

## The problem

Estimates must stay in the healthy range in every round, agree within 0.005 on degree-3 graphs, and
drive true shares together within 200 rounds on islands of up to 64. Trimming gives the first and not
the second (`split` shows it: shares 0.37 apart).

## What was built

The averaging step is the starting design's: clip neighbors into a backed interval, average, add a fifth
of the input. Three things depart from it.

**Bounds from readings, not from estimates.** Range by induction over neighbors' estimates leaks through
the sliding window. With 5 rounds of delay on every link an old value decays by about 0.76 in 6 rounds,
which is marginal against 0.0001 in 200. So the result is clipped once more, to values that some healthy
node *sensed* lately. No induction is left. The price is that the bounds are a claim in the message, so a
forger can choose them.

**A target from the census, not only neighbor differences.** A neighbor-only integrator is slowed twice,
by the link graph's second eigenvalue and by the grid's. Each node instead solves the lines' linear model
for the setpoint that would have balanced the last census. It is a target, not an increment, so it cannot
double-count what happened while the census travelled.

**Doubles, not integers.** The four basic operations are exact across machines once fused multiply-add is
off. Lies are caught down to one bit, and plug-ins work in per unit. A message is about 220 bytes.

## Numbers

Rounds until estimates agree and the grid is right after half the loads step to 1.6 times, 5% loss,
median/worst of 24 seeds (12 at 64 nodes).

| variant | 16, degree 3-6 | ladder 16 | ladder 32 | radial 64, degree 3 |
|---|---|---|---|---|
| shares clipped to the fence (658c19a) | 31/59 | 56/82 | 104/148 | 144/199 |
| fence widened by 1 width | 27/50 | 41/67 | 86/110 | 110/171 |
| by 3 widths | 27/36 | 40/49 | 66/91 | 105/139 |
| by 1, neighbors' share term off | 29/50 | 41/59 | 81/105 | 110/137 |
| by 1, that term 2.5 times stronger | 26/44 | 43/69 | 87/122 | 113/199 |
| by 1, 4-round windows and a faster pull | 22/42 | 31/47 | 69/89 | 108/173 |
| widened only after a disturbance, census every 24 rounds at 64 nodes | 25/32 | 30/47 | 51/70 | 73/91 |

The 4-round variant left a 7-node radial island unsettled for 432 rounds, and was dropped.
`experiments/steering.py` holds the neighbor-only loser; see steering-measured.md.

## Wrong guesses

- I expected neighbor-only steering to miss 200 rounds by far on long islands. Measured, it is only about
  half as fast. What the target really buys is resistance to colluders: a walk of 0.0015 against 0.0062.
- I expected the neighbors' share term to matter. It changes settling by 2 rounds at most. It stays because
  it is all that steers between censuses.
- I took the fence for a mild clip. On a ladder its closure cascades, and at f = 2 on a sparse graph it is
  simply the median. It is right for range and too narrow for anything else, so the balance and the mean
  voltage use quartiles.
- Raw shares as input left estimates 0.0050 to 0.008 apart in 28 of 300 fuzzed scenarios, from jitter that
  was well inside the limit on true shares. Damping small differences toward the census mean cut that to 6
  of 500. It also makes "estimates agree" a weaker test, so settling is always reported for the grid too.
