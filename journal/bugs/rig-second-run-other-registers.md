# A second run on four of a rig's five converters was not refused

Found by a model that tested the rig. Both runs gave 0, and the rig was left at the first one's 389 V.

**Cause.** The reservation was named after the whole set of setpoint registers, so only equal sets met.

**Fix.** Each setpoint register is reserved by itself. Two runs may still drive different converters behind one gateway.

**Test.** `tests/firmware/test_rig_loan.py::test_a_run_is_refused_a_rig_of_which_another_has_one_converter`.
