# What the law still got wrong

[A later entry](range-and-strides.md) limits what the links vouch for, and says which breaks of `range` no rule can mend.

Three ordinary grids that 199df50 handled broke `agreement` under [the law](small-law.md), and so did about 30 of the 5,000
scenarios of 199df50's fuzzer. I traced them by kind, put each rule behind a switch, and ran the known failures with and without it.

## Kept

| kind | the missing invariant | the rule | the test that fails without it |
|---|---|---|---|
| A node that cannot move keeps its share estimate apart. | The safe interval used only the minority assumption, so with two nodes missing it was empty. | Shares are taken for lies from one end on until that refutes either assumption, by the argument that names liars. It is worked out only when the median is out of reach. | `three-full-disks-on-a-thin-board` |
| A thin board leaves no room to steer. | The same. | The room uses that interval too. | `a-thin-board-leaves-no-room` |
| One broken line sensor holds the mean at 1.018. | I expected the board's line drops. It was the filter, which believed in a far end at 0.93. | A line in doubt does not work the filter. | `giant-line-sensor`, `wild-line-sensor` |
| A line's error parts the shares. | Two filters guarded one bus, and the less exact one won. | Toward a converter, only the sure part of the drop counts. | `a-line-error-works-the-filter` |
| Liars side by side hold the mean 0.025 low. | Being borne out by an undisputed node means nothing if all are behind the same disputes. | It counts only in the part that holds over half of the island. | `three-liars-bear-each-other-out`, `most-stealth-down` |
| A mended voltmeter and a cut swing a node from 0.39 to −0.98. | I expected the board's age. The offsets had been taken against the node's own broken samples. | No lift while a node doubts its sensors, which lasts as long as a reading. | `a-mended-voltmeter-and-a-cut` |
| A wild voltmeter parts the shares for two rounds. | A sample that passed by chance was steered by in full. | A node that doubts its sensors has no room beyond the reach. | `wild-voltage-sensor` |
| Noise passes into the setpoint. | The gain took no account of the data sheet. | An error within the noise counts for less. Nothing changes up to a noise of 0.003. | `noisy-ammeters` |

With a noise of 0.01 on 16 nodes, the worst spread was 0.018, 0.012, 0.011 and 0.013 for a wander of 0.001, 0.00125, 0.0016 and 0.002.
The first two settled too late for another scenario. Discounting the voltage's noise as well gained nothing.

The reach grows by the discounted noise, or a node with a mended noisy ammeter comes back at 0.001 a round.

The rule for disputes has a price. One liar in the middle of a long feeder splits it, and the healthy ends of its lines are then drawn
all the way to the median: 0.986 where it was within 0.01 (199df50's seed 9474581). Applying it only where a bulk exists
mends that, and loses seven scattered liars of 16 (0.977), which 199df50 handled.

## The urge

One driven converter and a load step left a bus low for 25 rounds. Spreads are median/worst on the feeder of 64 under loads that never
rest: `experiments/law.py sway`, 10 seeds from 5900000.

| urge, sag | that bus is back in time | spread | the mean's error |
|---|---|---|---|
| 0.15, 0.015 | no | 0.052/0.059 | 0.016 |
| 0.2, 0.015 | no | 0.056/0.065 | 0.016 |
| 0.3, 0.015 | yes, but liars on a cut part the estimates | 0.062/0.071 | 0.015 |
| 0.3, 0.02 | no | 0.031/0.046 | 0.018 |
| **0.5, 0.02** | yes | 0.033/0.051 | 0.018 |

This is tuning and no new invariant: three driven converters and a step still leave a bus low. The heavy step is the same for the first
and the last row. Keeping the share's term from opposing the urge also mended that bus, but is one more term.

## Tried and dropped

- **No guard for far ends with a converter.** It passes three driven converters that hold a bus at its limit, but the bus then has no guard
  at all, and the judge would only put an incident there down to `held`.
- **The wider interval only for nodes that cannot move.** It failed 35 of 59 hard cases, against 31.
- **Counting proven liars toward the minority.** That is unsound: the assumption covers only nodes in reach. They count toward `f`, and
  toward the minority only while their readings arrive.

## What it gained

Of the 32 of 199df50's scenarios that broke `agreement` or left a bus outside without a cause, 15 still do. I ran at least 3,400 of the
5,000, and three more fail, each with estimates under 0.006 apart. So 18 is a lower bound, and the target of 10 is missed.

On 1,200 fuzzed scenarios from seed 8800000, such failures fell from 9 to 6. That build had an urge of 0.3 beyond 0.015, and did not yet
limit the room of a node that doubts itself.

## Left

- A node that cannot move, in a piece where `f` nodes could be all the others. `range` forbids it to follow them.
- Estimates 0.005 to 0.01 apart while a minority's median moves. The wider interval differs between nodes, and adds a few of these.
- The filter parts the shares where a bus has no room, and a bus recovers slowly near an overload.
- Both safe intervals take the compromised to be one set for a reading's life. If one sensor is mended just as another node is hijacked,
  a reading of each may be false at once. I have not built that attack.
