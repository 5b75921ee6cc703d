# Every node must take the same voltage step

This describes the census, which [one small law](small-law.md) replaced. Its code and experiments are at 199df50.

## The problem

An independent check put a delay of 5 rounds on every link, which still connects. True shares were then 0.04 apart at
round 200, with no attacker. The fuzzer never draws that. With it added to 600 fuzz seeds, 56 failed.

I expected slowness. The traces showed equilibria. One node sat at 0.55 and its neighbor at 0.47 for a hundred rounds, each
with a constant target. One was still "bold" and took the whole voltage step of 0.0012 at every census. The other was not,
and took a trim. At a droop of 0.02 that difference is 0.06 of share. Bold was a flag, set by a threshold on a history that
differed from node to node. A node that joined late was always bold, and had the same fault on fast links (1006586).

## Options

Failures in those 600, and in a plainer set of 466 without liars or broken sensors:

| steering | of 600 | of 466 |
|---|---|---|
| a flag (923bc24) | 56 | |
| the flag, and a pull that slows with the census's age | 56 | |
| a size that is continuous in the readings and fades by their dates | 44 to 47 | |
| the same, with an input that leads (surveys.md) | 38 | 9 |
| the same, adding each step to those that the census has not seen (48717fa) | 112 | |
| continuous, with steps limited to half as much | | 17 |
| continuous, with steps allowed twice as much, and no slow pull | | 7 |
| the same, averaging overlapping targets, with no voltage term between censuses | | 5 |

The shipped controller keeps that term at 0.1, where it was 0.25, so that the voltage estimate still acts. With a local sag
it pushes the overloaded end further. With it, 10 of 469 plain seeds and three written scenarios still fail.

## Wrong guesses

- **Unseen steps.** Overlapping censuses form separate loops, which can rest on different voltages. Carrying each node's
  own pending steps forward looked like the exact cure, and tripled the failures. The census shows a node's lateness as
  an imbalance, and the share correction mends that a second time.
- **Smaller steps are safer.** The reverse. A limit is what makes the loops disagree; an unclipped step is the same everywhere.
- **A slow pull for slow censuses** (48717fa). It softens the first jolt, and then the next census samples the middle of it.
- **Opening the next census everywhere at once.** No change in any figure: some node nearby had always opened it already.

## Also kept

- An awaited node counts as moving with the others. As a fixed source it made the first and second count of one census
  give different targets.
- A reading that stays far off is put at the fence. The others had kept making room for a move that never came (1009182).
  Three censuses of patience caught honest nodes on slow links; six did better on both sets.
- A lull ends the wait for readings after 13 rounds. A node that answers only when it hears of a census adds two link
  delays for each hop, which is 12.
