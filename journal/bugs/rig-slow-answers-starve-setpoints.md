# A rig that answered in 5 ms got a setpoint only every few hundred rounds

Found by a model that tested the connectors. Readings kept coming, no fault was measured, and `agreement` was `broken`.

**Cause.** A controller's command lies in one slot. A plant that runs a round late found it always dated too new, and refused it.

**Fix.** A plant keeps each command that it has seen until its round, as it did for those from other hosts. A simulated plant that stays a little late
had the same fault.

**Test.** `tests/firmware/test_rig_loan.py::test_a_rig_that_answers_slowly_gets_each_setpoint`.
