# The only free converter has a broken sensor, and the mean stays off

Found by a model that tested battery sites. A genset carries three empty batteries. Its ammeter dies, the loads grow, and the mean stays at 0.982.

**Cause.** A node whose samples fail kept its setpoint. All others are at a limit, so nobody moved the voltage.

**Tried, and undone** (the code is in f48d58fb). If every neighbor is at a limit, such a node lifts by the least error that they and its board show, so a liar can only stop it. It does not know which sensor is broken, so both must show that the converter has room.
Of 200 such sites with drawn faults and loads, 73 failed. It mends 48 and breaks none. [The campaign](../law-trials.md) has the fuzzer's counts.

In most of the other 25, the broken sensor shows no room, as a dead voltmeter does.

A model that tested this let the load fall again, which those sites never did. A drifting ammeter then showed room only upward, and every bus stayed at 1.053 to the end. So it did if the node was cut off.
On 250 such sites, 37 had a promise mended and 29 had one newly broken. An unsafe grid is worse than a mean of 0.982, so the lift is gone.

**Open.** A next attempt should keep the sum of its lifts, and give that back without asking its sensors or its neighbors.

**Tests.** "night, a dead ammeter" and "night, a dead voltmeter" in `tests/attacks/test_attack_sites.py` are expected to fail.
