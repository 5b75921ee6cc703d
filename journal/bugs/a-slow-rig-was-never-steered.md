# A rig that answered in 30 ms was never steered, and the run gave 0

Found by a model that tested the connectors. The rig got no write, and nothing said that it was slow.

**Cause.** An exchange of five rounds counts as a lost connection, the warm-up did not time the rig, and a run with nothing judged counted as held.

**Fix.** The launcher times the rig, and the slowdown allows for it as for a plant on another host. A slow answer is told. A run that never had its rig for over 10 rounds in a row is inconclusive. A first try with 20 rounds also caught a rig that was steered and then lost.

**Cost.** That rig runs at a slowdown of 4.8. A rig that turns slow later is still a measured fault.

**Test.** `tests/firmware/test_rig_loan.py::test_a_slow_rig_sets_the_pace`, the test after it, and `tests/judge/test_rig_readings.py::test_a_run_that_never_had_its_rig_is_no_all_clear`.
