# One small law in place of the census

[What the law still got wrong](law-repairs.md) continues this entry.

## The problem

The census (199df50) had 134 constants, each fitted to a fuzz failure. Its rules on timing and membership were the liars' way in:
one that opened its own census 29 rounds late broke `range` on 80 of 80 islands. It restored the median voltage and not the mean,
and called PV under cloud a broken sensor. It is the design that lost. [The controller](../docs/controller.md) has the winner.

## Both designs

`python experiments/law.py settle sway heavy --start 5900000`, compiled, in Tarnvale's weather. 199df50 ran 30 seeds with `--exact`, as
it knows no droop error or lag. The law ran 20 of them with a droop error of 0.1 and a lag of 20 ms, before the gain behind long lines
(below) was added. Each faced its own `stealth`. Cells are without three colluders; with them. Times are median/worst.

| | 199df50 | the law |
|---|---|---|
| rounds until the grid is right, 16 nodes | 23/34; 32/84 | 28/42; 20/60 |
| the same, a ladder | 32/36; 48/96 | 21/33; 26/51 |
| the same, a feeder of 64 | 51/65; 62/98 | 36/42; 36/44 |
| rounds until the estimates agree, 16 nodes | 18/30; 21/32 | 16/24; 16/28 |
| loads that never rest: worst spread of shares, 16 nodes | 0.040; 0.059 | 0.013; 0.017 |
| the same, a feeder of 64 | 0.080; 0.083 | 0.059; 0.062 |
| the same, worst error of the mean voltage, 16 nodes | 0.006; 0.008 | 0.012; 0.016 |
| a heavy step on degree 3: rounds over a share of 1 | 21; 58 | 6; 6 |
| the same, lowest bus | 0.965; 0.965 | 0.949; 0.951 |

So the census held the voltage better, as it solved the network for its target. The law lands on case A's published voltages within
0.7 mV by round 200, and 0.002 mV by round 500.

## What steers the share

I built both forms in the real engine. These are 10 seeds from 5100000 (20 for the first row), without liars, at d30da7d.

| the share is steered to | grid right, 16 nodes | lowest bus after a heavy step | spread under moving loads, 64 nodes |
|---|---|---|---|
| the board's median, plus the neighbors' pull (`ByBoard`) | 13/21 | 0.952 | 0.048 |
| the estimate (`ByPlainEstimate`) | 35/38 | 0.935 | 0.040 |
| the estimate, no further than the gap that has lasted (or 0.02) | 30/38 | 0.950 | 0.108 |
| the same, or 0.04 | 36/42 | 0.948 | 0.078 |
| **the same as the third, plus the neighbors' pull** | 31/37 | 0.949 | 0.054 |

The sag came from every converter shedding at once toward an estimate that the step had not reached yet. The last form mends it, and
the project's aim is control by neighbor consensus, so it is the default at twice the rounds. It failed 11 of 1,500 fuzzed scenarios
(seeds from 5200000) where `ByBoard` failed 14. I expected it to resist accomplices that swing each other's converters, and it does not:
with up to seven liars, 384 trials of the search found 59 failures of `agreement` against it and 60 to 71 against two forms of `ByBoard`.

## What the neighbors' average is worth

It depends on how it is switched off. On 16 nodes, 20 seeds from 5900000:

| | estimates agree | grid right |
|---|---|---|
| the law | 16/24 | 28/42 |
| neighbors count for nothing, and every gain stays (`NoPull`) | 40/54 | 36/49 |
| nobody is quoted, so the board's figure gets their weight (`NoNeighbors`) | 13/22 | 14/28 |

So a law tuned to follow the board alone is faster after a step. The neighbors pay where the board is slow: under loads that never rest
on 64 nodes, `ByBoard` kept the shares within 0.048 with them and 0.103 without.

## Where it departs from the first model

| change | why, and what it gained |
|---|---|
| Past the filter's margin a converter sheds twice as fast. | The filter is proportional, so it trails a falling voltage. At 0.0018 a round a converter sat at 1.02 (seed 5200848). Adding half of the last move mended that too, but needs state. |
| A minority has no creep term. | Its safe interval already limits it to 0.01 a round. At the model's 0.005, seeds 5200121 and 5200746 agreed too late. |
| A reading carries its line drops. | An isolated converter at the end of a long line counted as its neighbor's voltage: the mean was 0.0102 off, and is now 0.0028. |
| The share's gain grows behind long lines. | A node takes a fall of its own bus for one of the mean until the board catches up, and that held a far bus back. One at 0.83 took 250 rounds to reach its share, and now takes under 150. |
| Its own bus overrules the far ends in the filter. | A far end over the upper limit had a node shed until its own bus was at 0.92 (fuzz seed 10333 at 69989c3). |
| The majority is eased. | One liar at the margin switched it at different rounds on different nodes, and the stored voltage error kicked the setpoints. |
| A disputed voltage counts half. | Liars side by side on the wires bore each other out in full. |
| A node that does not steer takes the aim as its input. | One frozen by a full disk kept an estimate near its own share. |
| The setpoint moves only on a sample that shows the last one taken. | It replaces "only on this round's sample", under which a converter one round away would never be steered. A driven converter winds nothing up. |
| A neighbor that does not hear is not `stale`. | Its messages and readings are as good as any, so a node behind a one-way cut follows the island. |

The three rules for the majority, disputes and still nodes went in together, and I did not measure each alone.

Redoing the setpoint's move proves less than I had hoped. The board's figures in a message cannot be checked, so a liar can choose them
to fit any move, or say that it did not steer. It does catch one that only edits the result.

## Each term, switched off

`experiments/variants.py` has each as a plug-in. At 381082a I ran them on the first 200 fuzzed scenarios of up to 16 nodes from seed
5500000. A failure is a broken promise, but for an incident with a cause.

| without | fail, of 200 | otherwise |
|---|---|---|
| nothing | 1 | |
| the eased voltage interval | 10 | |
| the memory of safe intervals | 9 | |
| the collapse limit | 2 | |
| the lasting gap | 1 | A heavy step sinks a bus to 0.933, not 0.949. |
| twice the shedding | 1 | Seed 5200848 overloads a converter (at 54b5eef). |
| the urge | 1 | No change in the heavy step, the settling or the moving loads. |
| the impedance in the filter | 1 | No change in the heavy step. |
| the blocked limit; the setpoint's bounds; the far ends; the room | 1 each | |
| the aim as a still or filtered node's input | 0 | |

Failures are about one in 200, so this sample shows only large effects. The last four rows have not been shown to pay, and have not been
shown to be safe to drop: that takes some thousands of seeds each. The urge, the impedance and the blocked limit are the first to try.

On 1,500 fresh seeds from 5400000 at 381082a, five broke `agreement`, two left a bus outside its limits without a cause, and one missed a
forgery of one round at start-up. None broke `range`, `hold` or `stale`, or overloaded a converter without a cause. Seven broke `durable`
by a fault in the exchange of records, which was then mended.

## The wire

mypyc reads and writes a `vec[float]` without making objects, and C can work on the same memory. So a datagram is a row of doubles,
and the controller's edge is `begin`, `receive(frame)` and `finish`. Counts cost a range check each, and 64-bit values take two words.
A message is 344 bytes before its quotes, where it was 173. The engines still turn frames into `bytes`.
