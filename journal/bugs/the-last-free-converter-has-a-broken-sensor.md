# The only free converter has a broken sensor, and the mean stays off

Found by a model that tested battery sites. A genset carries three empty batteries. Its ammeter dies, the loads grow, and the mean stays at 0.982.

**Cause.** A node whose samples fail kept its setpoint. All others are at a limit, so nobody moved the voltage.

**Fix.** If every neighbor is at a limit, such a node lifts by the least error that they and its board show, so a liar can only stop it. It does not know which sensor is broken, so both must show that the converter has room.
Of 200 such sites with drawn faults and loads, 73 failed. It mends 48 and breaks none. [The campaign](../law-trials.md) has the fuzzer's counts.

**Open.** In most of the other 25, the broken sensor shows no room, as a dead voltmeter does. The tester tried no check for room, which could overload the converter.

**Tests.** "night, a dead ammeter" in `tests/attacks/test_attack_sites.py`. The expected failure is "night, a dead voltmeter".
