# A data set that does not give its label away

## The problem

A model trained a small network on the export of runs with a `spoof`. It found 94% of the lies in the data set, and about half of them in the loop.
The column `setpoint` was that of the controller underneath the malware, beside false readings. The miss of the droop line was therefore the label itself. The setpoint that the neighbors had been told was in no table.

## Looking for the others

I compared the export of a lie of 10⁻¹² with that of no lie, on four channels and through a restart. Nothing that a detector could use may differ. Reading the code with that question gave these:

| column | how it told | now |
|---|---|---|
| `setpoint` | as above | `true_setpoint`, beside a new `sent_setpoint` |
| `reported_est_*` | It differs from `sent_est_*` under any plain lie. | `true_est_*` |
| `sent_*`, `neighbors_*`, `carried` | The records keep a lie exact if it is smaller than their step, so its digits stood out. | All are rounded alike. |
| `sent_est_*` of a node that joins | An honest node's is null, and a liar's was the zero in its datagram. | Both are null. |
| `sent_*` of a withheld message | It had the values that were never sent. | It has none. |
| `verdict` | It is the policy's answer. | It stays, and the manual calls it no feature. |

My first mend of the zeros asked for both estimates to be 0. The comparison then failed for `offset`, which adds to one of them.
The rule for users is now one line: the features are `sent_*` and `neighbors_*`. A sweep's data set has the same tables.

## Record it, or infer it?

| value | before | chosen | why |
|---|---|---|---|
| a liar's setpoint | absent | one more value in a claim | Only the datagram has it. |
| the readings of a node that doubts its sensors | its check was run again, which went wrong with dynamics | two more values in its row, NaN in all other rounds | Columns of NaN pack to almost nothing, and the inference is gone. |
| line currents | the plant is stepped again | the same | A node has two or three lines, whose noisy readings would be about half as many values again as its plant's row has, in every round of every run. I did not measure the bytes. |

Stepping the plant again lost a round where rounded setpoints shifted the moment at which a battery ran out. One more pass takes the batteries' limits from the records and leaves the PV as it is, and lost no round in 150 seeds.
After a thinned span with dynamics, the currents are still null for some rounds. So are those of a rig and of a user's plant.

A log says how many columns its rows have, so one without the new ones needs no reader of its own. What an old folder lacks is null for the whole island or the whole run, never for the liar alone.

## A crash that the new columns uncovered

They moved the bits that the test of 500 flipped bits meets. One then lay in a Parquet footer, and PyArrow aborted the process while it was asked for a column's size.
The judge now leaves a long table's file shut if its digest is wrong. The short tables, and `report` and `explain`, still open such a file.
