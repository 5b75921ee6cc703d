# A malformed Modbus answer printed a traceback

A lead from a model that tested the connectors. The run itself went on rightly.

**Cause.** pymodbus raises inside asyncio's callback, and the loop logs that.

**Fix.** The client's loop logs nothing. The request fails as any lost one does, and that is told.

**Ruled out.** A plant's process that is stopped from outside does not keep the rig for good: the run ends with status 3 a minute after its last round was due, or at Ctrl-C, and the setpoints go back.

**Test.** `tests/firmware/test_rig_loan.py::test_an_answer_that_makes_no_sense_is_told_without_a_traceback`.

**A test that changed with it.** `test_rig.py::test_a_lost_connection_is_a_no_plant_fault` failed on busy cores, whose own delays were measured as further `no_plant` faults.
Its pace and `timeout_s` are now both five times as long, so the outage has the same 50 rounds, and its assertions are as they were. It no longer shows the recovery in real time; `rig_campaign.py` has outages at the default pace and timeout.
