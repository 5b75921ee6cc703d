# The only free converter has a broken sensor, and the mean stays off

Found by a model that tested battery sites. A genset carries three empty batteries. Its ammeter dies, the loads grow, and the mean stays at 0.982.

**Cause.** A node whose samples fail kept its setpoint. All others are at a limit, so nobody moved the voltage.

**Tried, and undone** (the code is in f48d58fb). If every neighbor is at a limit, such a node lifts by the least error that they and its board show, so a liar can only stop it. It does not know which sensor is broken, so both must show that the converter has room.
Of 200 such sites with drawn faults and loads, 73 failed. It mends 48 and breaks none. [The campaign](../law-trials.md) has the fuzzer's counts.

In most of the other 25, the broken sensor shows no room, as a dead voltmeter does.

A model that tested this let the load fall again, which those sites never did. A drifting ammeter then showed room only upward, and every bus stayed at 1.053 to the end. So it did if the node was cut off.
On 250 such sites, 37 had a promise mended and 29 had one newly broken. An unsafe grid is worse than a mean of 0.982, so it was taken out.

**Tried again, and undone** (the code is in d16ecedc). The lift came back, with two rules that need no sensor. The node keeps the sum of its lifts, and gives that back as soon as its board or any one neighbor shows the opposite error.
And it lifts only to a setpoint a margin inside the voltage limits, which is safe even with no load.

| drawn sites, 100 of each | failed before | mended | newly broken | unsafe with a cause, before and after |
|---|---|---|---|---|
| the genset at night | 38 | 19 | 0 | 3, 1 |
| the tester's, where the load falls again | 14 | 7 | 2 | 13, 4 |
| the tester's, with other faults | 5 | 3 | 0 | 0, 0 |

None became unsafe. In both new failures the node is cut off after its lift, and then the load falls. It must hold, and the mean stays at 1.015 or 1.029.

A model that tested this found two new ways to an unsafe grid:

- The lift minded only its own bus. It drove a far bus with PV to 1.059 for good.
- Its dead band left an error, on which the neighbors at their limit wound up. Once mended, the node crept toward their false share for 130 rounds, and a bus reached 1.062. The old law has the same climb, but from a lower start.

**Open.** A next attempt must heed the far ends of the lines, and first mend that climb.

**Tests.** "night, a dead ammeter" and "night, a dead voltmeter" in `tests/attacks/test_attack_sites.py` are expected to fail. `test_a_dead_sensor_at_night_leaves_only_the_mean_off` holds them to that one failure.
