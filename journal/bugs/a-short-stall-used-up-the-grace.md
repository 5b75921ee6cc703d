# A stall of up to 10 rounds made healthy nodes hold

A model that tested the core found it, by freezing a whole live run for about 100 ms. So short a stall is no fault, but nodes marked each other `stale`, became `degraded`, and broke `agreement`.

A neighbor stays in use for 7 rounds after it was last timely, and that was noted only in rounds that the node ran. So the stall itself used the grace up, where the manual allows a message 17 rounds.
What a neighbor had sent until the stall now counts as timely for its 10 rounds, if the neighbor was heard when the stall began. A node that skips no round acts as before.

My first form looked only at the round of waking. On a slow link the last messages come a round later, and it still failed there.

The tests are `test_a_short_stall_of_all_nodes_makes_none_stale` and `test_a_stall_puts_off_no_hold`.
