# The judge's allowances were wider than their reasons

A model that audited the judge listed excuses that the promises as first stated lack. They had been kept on a reading of the code, and the first fixes added more.

An exception is forced only if one node gets the same inputs in two worlds, and two promises ask different things of it. `tests/judge/test_two_worlds.py` now runs such worlds.
Its liars replay what their nodes did in the other world.

| allowance | shown by | now |
|---|---|---|
| A neighbor that missed the first lie had twice the time, on a steady link only. | not forced | [Taken back](a-flapping-link-switches-caught-off.md). |
| `range` rested for 20 rounds after the assumptions returned. | two worlds, for a cut | The time that news takes from its place to each node, and [none after an order](range-rests-too-long-after-the-assumptions-return.md). |
| A live run had 10 rounds more for that. | two worlds, in which a node on the way skips them | Not after an order. 24 live runs that reinstate a false majority twice all kept `range`. |
| A silent node may stay `suspect` beside over `f` hijacked ones. | two worlds | Only beside attacks that can accuse. |
| A lie is due only once it has arrived. | two worlds | As it was. |
| A duty ends at its observer's reinstatement. | two worlds: its own malware can plant the lie | Only for lies from before the order. |
| A slow disk adds two syncs, and a live run up to 20 rounds more. | `durable` forbids an earlier report, and a run takes just two | Only if two do not fit into the 20. Real syncs of up to 7 rounds add nothing, except after a late lie. There a live run has 12, and the liar must now be left out meanwhile. |
| A dead ammeter in coarse steps on an idle converter. | two worlds, with and without a voltmeter's error | Up to its own half step, and as far as the error that this voltmeter really had can hide. |
| A fault that stated errors can hide need be named only once. | two worlds, in one of which an opposite fault ends | As far as the error that the sound sensor really had can hide it, and never a dead or noisy sensor. |
| A neighbor that restarts had 50 rounds to store an isolation, and any slow or full disk voided the duty to hand it back. | a write that is not synced leaves no trace | Two syncs. Only the wiped node's own full disk stops the clock. |
| A restart may reload any setpoint from since the last commit. | two worlds, in one of which the write lands | As it was. |
| `faulty` outside the assumptions, and 20 rounds after, was not laid to lateness. | the same mark on perfect links | Only within a line of a compromised node, and 10 rounds after. |
| Sensor steps widened `agreement`. | two worlds, if both sensors read in steps | Only then, and on a rig. [The rest was taken back](one-coarse-sensor-leaves-the-grid-wrong.md). |
| A brief forgery must be far from the true mean too. | not forced | [Taken back](a-forgery-that-is-nearly-true.md). |
| A neighbor that restarts again and again had twice the time in all, for a lie or a forgery. | not forced | Taken back. None of 950 runs with such a lie, and none of 870 with an interrupted forgery, breaks `caught` either way. |
| A reinstatement was due only on a working disk. | not forced | Taken back. |
| A lasting spike of exactly 10 rounds counts as a cut. | `hold` forbids what `agreement` asks | As it was. |

`must_hold` and a spike that splits a piece stay: there `hold` and `durable` forbid what `agreement` asks. A reinstated forger is honest, so nothing is due for it.

Some are still allowed, and were not shown to be forced:

- `range` rests while the news of a mended sensor travels. The two worlds were run only for a cut. That sensor's own node [is judged now](a-mended-node-was-not-judged-at-all.md).
- In a live run a neighbor has 20 more rounds to hear of an isolation. Each end may skip 10 unrecorded, but the neighbor's gap matters only if it then restarts.
- A holding node has 20 rounds to commit its first setpoint once its disk recovers. The controller tries again every few rounds, and another could try in each.
- Two syncs are allowed where a write is under way. A store with two files might need only one.
- `faulty` beside a compromised node is excused because perfect links give the same mark. That is one run, and no proof.

The cost to the controller is the order in `range`. The same wide fuzz seeds that fail `caught` or true shares (11 of 400 from 77500000) failed them before.
The last narrowing changed none of 832 stored verdicts (seeds from 24100000 of the outside check, 24200000 wide and 24300000 usual).
Of 123 runs in which a majority of liars is cut off or crashes, 87 broke `range` before it and 98 after, [as those still count](liars-that-are-down-make-a-majority.md).
Narrowing the hidden faults changed none of 300 runs with a broken sensor on a coarse data sheet, of which 12 break `caught` either way. In 350 runs that wipe an accuser beside crashes and faulty disks, none broke the narrower `durable`.
