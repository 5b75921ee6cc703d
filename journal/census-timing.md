# When to hold a census

This describes the census, which [one small law](small-law.md) replaced. Its code and experiments are at 199df50.

## The problem

A census costs each of 16 controllers one signature and 15 checks, about 0.8 ms, where a round without
one costs under 20 µs. Setpoints head for a target from the census, so its age sets how soon an island
settles. One period cannot be good for both.

## Options

`python -m experiments.fixed_census`, at 90d324e: 10 seeds with two load steps each, at 5% loss.

1. A fixed period of 12, 24 or 96 rounds. The balance's bold phase is stretched to match.
2. Triggered: epochs lie 12 rounds apart, and one is used only if a node's readings or links have changed,
   the mean voltage is off, or 96 rounds have passed.

The columns are rounds until estimates agree and until the grid is right. The last two are censuses in
100 rounds: at rest, and in the 300 rounds after a step or the start.

| island | period | agree: median | max | right: median | max | runs broken | peak share | censuses at rest | after a step |
|---|---|---|---|---|---|---|---|---|---|
| degree 3 to 6 | triggered | 33 | 35 | 27 | 35 | 0 of 10 | 0.9705 | 1.1 | 2.4 |
| degree 3 to 6 | 12 | 33 | 35 | 27 | 35 | 0 of 10 | 0.9698 | 8.3 | 8.3 |
| degree 3 to 6 | 24 | 39 | 58 | 38 | 40 | 0 of 10 | 0.9701 | 4.0 | 4.3 |
| degree 3 to 6 | 96 | 130 | 202 | 110 | 131 | 3 of 10 | 0.9705 | 1.0 | 1.1 |
| ladder of 16 | triggered | 35 | 40 | 28 | 34 | 0 of 10 | 0.9600 | 1.1 | 2.5 |
| ladder of 16 | 12 | 35 | 40 | 28 | 34 | 0 of 10 | 0.9607 | 8.3 | 8.3 |
| ladder of 16 | 24 | 58 | 59 | 39 | 40 | 0 of 10 | 0.9609 | 4.0 | 4.3 |
| ladder of 16 | 96 | 133 | 203 | 113 | 133 | 8 of 10 | 0.9600 | 1.0 | 1.1 |

## The choice

Triggered. It settles exactly as fast as a period of 12, and at rest costs what a period of 96 does. A
period of 96 breaks promises in 11 of 20 runs. A period of 24 keeps them, at four times the cost at rest,
and with no margin on the aim of a median of 60 rounds on a ladder.

## What it costs

- The load is uneven. Every controller of a disturbed island checks signatures in the same rounds.
- Anybody may open a census, so a liar can hold its island at the cost of period 12, though no higher.
- A census takes about 12 rounds to cross an island, which is also its spacing. Odd and even censuses then
  settled on mean voltages 0.0015 apart, and setpoints flipped between them. Under colluders that added
  up to 0.0145 to the share spread. Averaging overlapping targets brought one set of 24 runs from 0.0108
  to 0.0018.
- At rest, two censuses that vouch for nothing are enough for the last good fence to expire. Four crashes
  in 16 nodes did that in about one island in 60, until such a census was counted again on giving up.
