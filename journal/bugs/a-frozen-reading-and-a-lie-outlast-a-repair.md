# A frozen reading and a lie prove an end that outlasts a repair

A model that tested the controller found it. `range` broke two rounds after a stuck ammeter is mended, on 6 of 6 seeds. Voltage estimates are up to 0.003 too low, for about 15 rounds.

**Cause.** A node whose samples fail goes on signing its last sound one, under new dates. Here that voltage is 0.9994, while the grid has risen to 1.02.
A liar then signs 0.989. Those are two compromised neighbors where `f` is 1, so the survey takes 0.9994 for a safe low end. It counts the broken node's reading although the board leaves that node out.

The repair brings the island back inside the assumptions, and the next survey is right at once. But a node keeps each end for up to 190 rounds, and only a reinstatement cleared them. So nothing clipped the mean that the liar lowers.
The exception `mended_readings` covers what the mended node sensed, and its voltmeter had not read 0.9994 for 270 rounds. The verdict is right.

**Fix.** A node also clears its ends when a node that is left out ceases to repeat its sample. Of 150 such sites with drawn sensors, loads and lies, 23 broke `range`, and none does.
Letting a doubting node prove no end was not built: for the whole of its fault it would count as a node that is down, and those part the estimates.

**Cost.** By reading, a named liar can clear the ends too, once in two readings. That only narrows what a node reports.
Also by reading, a mended sample that is too close to the frozen one to be news is signed a turn later. None of the 150 broke by that.

The test is `test_range_holds_once_a_sensor_beside_a_liar_is_mended` in `tests/attacks/test_attack_sites.py`.
