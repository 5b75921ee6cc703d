# The next run continued the last one, if a guest had left that before its end

A model that tested the hosts found it, with the same `--timeout` on two hosts and no fault. The guest never learned that the run had ended. Given the same command again, it took the run up by itself, and the new host 0 joined it as a replacement.

A guest that has left, and whose log host 0 has taken, now rejoins only if another host is still in that run. If host 0 is calling the roll of a new one instead, it sets its part aside and answers.

A guest that was killed, and whose part was never gathered, still offers its run to a host 0 with the same `--out` and an empty folder. That is just what a replacement sees. Both then say that they are rejoining, and when the run began.

The test is `test_a_host_that_has_left_rejoins_its_run_but_does_not_revive_it`. After Ctrl-C, a guest needs one other host to answer.
