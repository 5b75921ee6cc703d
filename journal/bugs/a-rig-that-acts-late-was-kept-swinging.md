# A rig that acted 100 to 200 ms late was kept swinging

Found by a model that tested the connectors. The delay was stated in `lag_ms`, as the manual asks. At 200 ms the shares swung by 0.12 for good.

**Cause.** The law takes `lag_ms` for a time constant. A dead time of ten rounds or more has far more phase.

**Fix.** The slowdown leaves at most two rounds for `lag_ms`, as it does for the requests. Dead times of 200 ms and 1 s then came to rest. Smaller gains lost on paper: they would not settle in 200 rounds.

A smaller `--slowdown` still wins, so a controller is now also shown its new setpoint only 0.4 of `lag_ms` after the write, and waits until then. At slowdown 1, swings of 0.09 and 0.15 at 100 and 200 ms fell to 0.025, which is two steps of the ammeters.
With 0.15 of `lag_ms`, 200 ms still broke `agreement`. Rigs with time constants of 100 to 400 ms held it before and after.

**Cost.** A rig with a lag of over two rounds no longer runs in real time by itself, even if that lag is a time constant.

**Open in part.** At such a `--slowdown` the controllers make fewer moves, so `agreement` can come late. With a dead time of 20 rounds and a hijack, it was `broken` in both runs, although the grid came to rest.

**Test.** `tests/firmware/test_rig_loan.py::test_a_rig_that_acts_late_sets_the_pace` and the two after it. The last is expected to fail.
