# `check` gave a rig the all-clear at setpoints that it may not be given

Found by a model that tested the connectors. The run then sat at its limits, 2% under nominal voltage.

**Cause.** The trials removed the rig from the scenario, and with it the controllers' limits and gains.

**Fix.** They keep it, and simulate its plant. `check` names limits that hold the voltage off.

**Test.** `tests/tools/check/test_check_agrees.py::test_a_rig_is_tried_within_its_setpoint_limits`.
