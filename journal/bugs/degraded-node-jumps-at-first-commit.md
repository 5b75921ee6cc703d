# A degraded node moved its setpoint when its first commit landed

A model that tested the controller found it. A node with a disk of 1.2 s a sync steered, and was cut off before its first sync ended. It held 1.025,
and jumped to 1.000 when that commit landed, which breaks `hold`.

A commit that lands during a hold is overwritten if it differs from the committed setpoint. A node that had none was exempt, and so adopted the old value and fell back on it.
The rule compared with the wrong thing. It now compares with the setpoint that the node holds, which needs no exemption.

The test is `test_a_hold_does_not_move_when_the_first_commit_lands`. It costs one more write.
