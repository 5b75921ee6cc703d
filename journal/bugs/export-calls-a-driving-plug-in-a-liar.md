# `export` says that a plug-in attack lies when it only drives its converter

The model that mended the same fault for `drive` saw it. `lying` is true in each round in which the plug-in gave a setpoint.

**Open.** Its true messages are recorded as claims, to mark the attack, and no column tells them from false ones. Comparing a claim with the node's own values
would clear lies in a message's other fields too, so that was not tried. It takes a new column in `claims`, and so in the log.
The expected failure is `test_a_plug_in_that_only_drives_does_not_lie` in `tests/report/test_export.py`.
