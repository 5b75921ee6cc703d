# The `cooperative` baseline collapsed with no attack at a round of 25 ms

Found by a model that tested the figures of studies. `four-bus` stayed at 0.81 to 0.90, so a sweep at that `round_ms` made the baseline and its three defences look worse than they are.

**Cause.** The gains are per second, and were tuned at 10 ms. A step of 56 per second times 25 ms overshoots.

**Fix.** Beyond 10 ms the default rates fall in proportion, so each round's step stays the tuned one. A rate that the user gives is used as it is.

**Cost.** Between 10 and 20 ms, where the old defaults were still stable, the baseline is now up to half as fast.

**Test.** `tests/control/test_control_defences.py::test_its_default_gains_suit_a_longer_round`.
