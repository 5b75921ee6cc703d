# A rig that acted 100 to 200 ms late was kept swinging

Found by a model that tested the connectors. The delay was stated in `lag_ms`, as the manual asks. At 200 ms the shares swung by 0.12 for good.

**Cause.** The law takes `lag_ms` for a time constant. A dead time of ten rounds or more has far more phase.

**Fix.** The slowdown leaves at most two rounds for `lag_ms`, as it does for the requests. Dead times of 200 ms and 1 s then came to rest. Smaller gains lost on paper: they would not settle in 200 rounds.

**Cost.** A rig with a lag of over two rounds no longer runs in real time by itself, even if that lag is a time constant. `--slowdown` still wins, under a note, and a rig with a dead time can then swing.

**Test.** `tests/firmware/test_rig_loan.py::test_a_rig_that_acts_late_sets_the_pace`.
