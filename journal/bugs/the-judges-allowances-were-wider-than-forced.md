# The judge's allowances were wider than their reasons

A model that audited the judge listed excuses that the promises as first stated lack. They had been kept on a reading of the code, and the first fixes added more.

An exception is forced only if one node gets the same inputs in two worlds, and two promises ask different things of it. `tests/judge/test_two_worlds.py` now runs such worlds.
Its liars replay what their nodes did in the other world.

| allowance | shown by | now |
|---|---|---|
| A neighbor that missed the first lie had twice the time, on a steady link only. | not forced | [Taken back](a-flapping-link-switches-caught-off.md). |
| `range` rested for 20 rounds after the assumptions returned. | two worlds, for a cut | The time that news takes, and [none after an order](range-rests-too-long-after-the-assumptions-return.md). |
| A silent node may stay `suspect` beside over `f` hijacked ones. | two worlds | Only beside attacks that can accuse. |
| A lie is due only once it has arrived. | two worlds | As it was. |
| A duty ends at its observer's reinstatement. | two worlds: its own malware can plant the lie | Only for lies from before the order. |
| A slow disk adds two syncs, and a live run up to 20 rounds more. | `durable` forbids an earlier report, and a run takes just two | Only if two do not fit into the 20. Real syncs of up to 7 rounds add nothing. |
| A dead ammeter in coarse steps on an idle converter. | two worlds, up to half a step | Less four times the noise. The part for `voltage_error` rests on arithmetic. |
| A fault that stated errors can hide need be named only once. | healthy sensors are as far off in a run | As it was. |
| `faulty` outside the assumptions, and 20 rounds after, was not laid to lateness. | the same mark on perfect links | Only within a line of a compromised node, and 10 rounds after. |
| Sensor steps widened `agreement`. | argument only | They replace the 0.01 if larger, and only if noise does not show what lies between them. |
| A brief forgery must be far from the true mean too. | [one case](a-forgery-that-is-nearly-true.md); it says what "off" means, and is no proof | Only while the recorded estimate trails. |

`must_hold` and a spike that splits a piece stay: there `hold` and `durable` forbid what `agreement` asks. A reinstated forger is honest, so nothing is due for it.

The cost to the controller is the order in `range`. The same wide fuzz seeds that fail `caught` or true shares (11 of 400 from 77500000) failed them before.
