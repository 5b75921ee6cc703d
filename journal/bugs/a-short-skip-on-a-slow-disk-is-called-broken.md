# A skip of a few rounds on a slow disk gave a false `broken` for `durable`

A model that tested the operator's tools found it. The node stopped moving 96 rounds after its last commit, as it must. It then skipped 7 rounds, and saw its write confirmed in round 104.

The judge also asks for a commit of a setpoint that has stopped moving, and counted the rounds in which the node did not run. It now counts only those that ran. A move after round 100 still breaks the promise, whatever was skipped.
The default slow disk had a second way to the same verdict. Its delay is exactly 50 rounds, and in a live run the real sync comes on top. Such a disk takes over 50 rounds, so the node need only stop moving.

The tests are `test_a_setpoint_that_has_stopped_moving_waits_only_in_rounds_that_ran` and the next. The cost: in a live run, a setpoint that stands still on a disk of 45 to 50 rounds has no deadline until the disk recovers.
