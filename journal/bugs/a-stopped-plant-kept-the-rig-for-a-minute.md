# A plant's process that was stopped kept the rig for a minute after the run

Seen by a model that tested the connectors, with SIGSTOP.

**Cause.** The setpoints go back once that process has ended. The launcher gave it a minute past the last round, as it does a simulated plant that may have rounds to catch up.

**Fix.** A rig's plant catches nothing up. It gets `timeout_s` for the connection and for each of a round's requests, and 3 s: 5 s in the example. The status is 3, as before.

**Cost.** None seen. Until the run's end the rig stays at its last setpoints, as it does behind a broken cable.

**Test.** `tests/firmware/test_rig_loan.py::test_a_plants_process_that_is_stopped_holds_no_restore_up`.
