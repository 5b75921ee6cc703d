# A host that failed while a node restarted on a slow disk left the run inconclusive

A tester's load script met it once (seed 9900218): "rows of the controller b/2 are missing from round 507, and no fault accounts for that". A crash event had ended in round 507, the node was still opening its store on a very slow disk, and its host was killed and rejoined.

A node counts as down until it has opened its store. But if its host started again before that, the wait was dropped, and the crash ended as planned. The same went for a restart that a lingering process held up.
Now each restart is judged by the start of its host in which it was due, and lasts at most to the end of that log.

The test is `test_a_restart_that_its_disk_holds_up_lasts_until_its_host_fails`. A real run with those faults gave 3 before, and gives 0 on a kept or an empty disk. It cost nothing.

The first guess was host 0's old disk, which came in round 499. It had no part in it. The seed itself does not repeat, as its faults follow the clock.
