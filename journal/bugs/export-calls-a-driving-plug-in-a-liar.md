# `export` said that a plug-in attack lied when it only drove its converter

The model that mended the same fault for `drive` saw it. `lying` was true in each round in which the plug-in gave a setpoint.

**Cause.** A driven converter's true messages were recorded in `claims`, to mark the attack. `lies` marks it already.

**Fix.** A datagram that is the controller's own is no claim. Folders of 0.2.0 keep theirs, and there only the built-in `drive` is told apart.

**Rejected.** A new column in `claims`, which would have changed the log. Comparing a claim with the node's own values would clear lies in a message's other fields.

**Test.** `tests/tools/report/test_export.py::test_a_plug_in_that_only_drives_does_not_lie`.
