# The next run continued the last one, if a guest had left that before its end

A model that tested the hosts found it, with the same `--timeout` on two hosts and no fault. The guest never learned that the run had ended. Given the same command again, it took the run up by itself, and the new host 0 joined it as a replacement.

A guest that has left, and whose log host 0 has taken, now waits if the other machines say that no run is going on. If host 0 then calls the roll of a new one, it sets its part aside and answers.
The first fix had it wait for any answer, which barred its rejoin in a partition. Where a host is silent, or `--wait` has passed, it now goes by its own clock.

A guest that was killed, and whose part was never gathered, still offers its run to a host 0 with the same `--out` and an empty folder. That is just what a replacement sees. Both then say that they are rejoining, and when the run began.

The tests are `test_a_host_that_has_left_rejoins_its_run_but_does_not_revive_it` and `test_a_host_that_has_left_rejoins_while_it_is_cut_off`. If all the others have died, such a guest rejoins only after `--wait`.
