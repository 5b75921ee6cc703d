# A malformed Modbus answer printed a traceback

A lead from a model that tested the connectors. The run itself went on rightly.

**Cause.** pymodbus raises inside asyncio's callback, and the loop logs that.

**Fix.** The client's loop logs nothing. The request fails as any lost one does, and that is told.

**Test.** `tests/firmware/test_rig_loan.py::test_an_answer_that_makes_no_sense_is_told_without_a_traceback`.

**A test that changed with it.** `test_rig.py::test_a_lost_connection_is_a_no_plant_fault` failed on busy cores, whose own delays were measured as further `no_plant` faults.
It ran five times slower for a while. Now it runs at the default pace and timeout, a gateway drops one chosen request, and the test looks at the faults of that outage.
`test_only_the_round_of_a_lost_answer_is_without_the_rig` shows that no others follow, on a clock that it holds still.
