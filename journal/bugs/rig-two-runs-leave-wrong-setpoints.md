# Two runs on one rig left it at the first run's setpoints

Found by a model that tested the clients and connectors afresh. Both gave 0. The second had found the first one's setpoints, and put those back last.

**Cause.** Nothing reserved the rig.

**Fix.** The keeper's socket is named after the rig's address and setpoint registers, and lasts until the restore is done. A second run cannot bind
it, and is refused. An abstract socket needs no file, and dies with its process. Runs on two machines, or on two addresses of one rig, still cannot see
each other; the one whose setpoints are overwritten for `timeout_s` ends with status 3.

**What failed.** At first the name held the host as it was written, and a model that tested the fix drove `localhost` beside `127.0.0.1`. It is resolved now.

**Test.** `tests/firmware/test_rig_loan.py::test_a_second_run_is_refused_while_the_first_has_the_rig`.
