# A frozen reading and a lie prove an end that outlasts a repair

**Open.** A model that tested the controller found it. `range` breaks two rounds after a stuck ammeter is mended, on 6 of 6 seeds. Voltage estimates are up to 0.003 too low, for about 15 rounds.

**Cause.** A node whose samples fail goes on signing its last sound one, under new dates. Here that voltage is 0.9994, while the grid has risen to 1.02.
A liar then signs 0.989. Those are two compromised neighbors where `f` is 1, so the survey takes 0.9994 for a safe low end. It counts the broken node's reading although the board leaves that node out.

The repair brings the island back inside the assumptions, and the next survey is right at once. But a node keeps each end for up to 190 rounds, and only a reinstatement clears them. So nothing clips the mean that the liar lowers.
The exception `mended_readings` covers what the mended node sensed, and its voltmeter had not read 0.9994 for 270 rounds. The verdict is right.

No mend was tried. One lead is that a node which doubts itself should prove no end. Another is to clear the ends when such a node's reading jumps.

The expected failure is `test_range_holds_once_a_sensor_beside_a_liar_is_mended` in `tests/attacks/test_attack_sites.py`.
