# `sweep` and `attack` on a rig's scenario gave 3, not 2

Found by a model that tested the connectors. Each run was refused by itself, and counted as inconclusive.

**Cause.** Only the recording refused a rig.

**Fix.** The check that every command makes before it runs anything refuses it.

**Test.** `tests/firmware/test_rig.py::test_a_command_that_simulates_refuses_a_rig`.
