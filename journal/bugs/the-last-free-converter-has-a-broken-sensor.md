# The only free converter has a broken sensor, and the mean stays off

**Open.** Found by a model that tested battery sites. A genset carries three empty batteries. Its ammeter dies, the loads grow, and the mean stays at 0.982.

**Cause.** A node whose samples fail keeps its setpoint. All others are at a limit, so nobody moves the voltage.

**Test.** "night, a dead ammeter" in `tests/attacks/test_attack_sites.py`.
