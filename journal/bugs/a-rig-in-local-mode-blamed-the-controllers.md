# A converter that was turned to local mode gave status 1, not 3

Found by a model that tested the connectors. The run ended with the right error, but the 50 rounds before it broke `agreement`.

**Cause.** Until `timeout_s` ran out, the readings of a rig that had stopped obeying were recorded and judged like any others.

**Fix.** Readings beside a setpoint that was not given are dropped, as those of a silent rig are, and the setpoints are written again. The setpoints are read last.

**What failed.** A measured fault for those rounds, with the readings kept, was too late by one: the sensors were read after the setpoints, and showed the change first. And the node called its own sensors `faulty`.

**Cost.** While one converter disobeys, the others get no new samples either.

**Test.** `tests/firmware/test_rig_loan.py::test_a_converter_in_local_mode_is_not_the_controllers_fault`.
