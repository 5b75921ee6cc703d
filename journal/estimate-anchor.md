# How an estimate follows the census

This describes the census, which [one small law](small-law.md) replaced. Its code and experiments are at 199df50.

## The problem

Connected nodes count the same census up to 25 rounds apart. Whatever its figure changes by, their estimates differ by
for those rounds, and 0.005 is allowed. At f = 2 on a sparse graph the fence is the median, which one late reading moves
by the gap between two buses. Many failures read 0.00500 to 0.00510: a slew of 0.0002 a round, times 25.

## Options

1. **A slew limit from the round of the count** (c892c94). Simple, but its lag is state. Nodes with different
   pasts differ until it melts, and a slower slew makes that longer.
2. **A moving average over the censuses' own dates, within 0.03 of the latest** (316d3fa). Every node that counts
   within the delay has the same value to the bit. A mean that keeps drifting saturates the 0.03, and then each count
   is a jump again.
3. **The same average, of the first 0.03 of each step.** A drift stays smooth at any length, and a load step still shows
   at once. Shipped.

Of 194 scenarios that had failed under some version, 51 failed with option 2 and 44 with option 3, with one other small
change between them.

The window hardly matters. Failures in a later set of 174 such scenarios:

| delay, span | 30, 40 | 40, 30 | 40, 60 | 24, 84 |
|---|---|---|---|---|
| failed | 40 | 41 | 43 | 42 |

So I kept a short one. Clipping each mean to the union of recent fences, not to its own, made no difference either (39,
40 and 39 for unions over 0, 40 and 140 rounds), and went.

## The price

An estimate trails a small change of the true mean by up to 70 rounds. A node's own news is damped to 5% inside 0.044, so
in a quiet island the estimates are mostly the census's, and the neighbors' average carries only the large changes. That
makes "estimates agree" a weak test. Settling is therefore always reported for the true grid too.

## Wrong guesses

- I thought that a fence's expiry is harmless, since it falls in the same round everywhere. But the bounds also span the
  node's own reading, so some nodes are pushed at once and others not at all. The value now leaves a fence over its last
  40 rounds.
- A lag of 0.012 in voltage looked safe. It is more than the gap at which neighbors doubt each other, and a restarted node
  has no lag.
- News was the node's difference from the mean. An outlier that converges slowly then pulls its neighbors' estimates for as
  long as it takes. Only the part that arose since the census is news.
