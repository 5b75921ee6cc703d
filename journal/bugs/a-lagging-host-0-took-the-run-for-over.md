# Host 0 on an empty disk took the run for over, though its own cell was behind

A model that tested 0.4.0 replaced host 0 in round 850 of 2,400, after the other cell had ended. It ran no round, and gave an inconclusive verdict at once.

A host that had ended told no time, and that was read as the end of the whole run. It now still tells the wall clock's round. Host 0 takes that, and decides by its own log whether it has rounds left, as it does on its own disk.

Other hosts do not, since for them the same answers may belong to a run before the one that they are meant for. While host 0 awaits a slow cell, it tells them the time itself. The cost is one field in that answer.

The test is `test_host_0_on_an_empty_disk_runs_its_rounds_though_the_others_have_ended`.
