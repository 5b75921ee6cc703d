# In strict time, one slow node among many passed for real time

It was a known issue. A policy overran 4% of one node's rounds, which was 0.5% of the fleet's, and the run was called real time.

**Cause.** A controller timed its own rounds only where time waits. In strict time the judge had only the missed rounds, which a lack of cores causes too, and so it counted them for the whole fleet.

**Mend.** A node with a user's code times its rounds in strict time too, and its fork server logs each overrun. The rule for each node then applies in both kinds of time. Built-in policies cost no more than before.

**What failed.** My first form named every node in nearly every round. In strict time the page's cell for overruns held the mean cost, which now has another.

**What stays.** Work that the code leaves to a server, and does not wait for, is not counted. The node writes a file in two worlds, and another program burns a core in both. Only in one does it do so because of the file. Nothing that the kernel counts tells them apart, and a busy machine must not be called slow code. So a verdict of real time with a user's policy or program says what it could not see. `test_the_verdict_says_that_it_cannot_see_work_left_to_a_server` runs both worlds.
Such a run is called real time only if its rounds kept up with the wall clock, so the server had no more time for its answer than it would have had beside a real grid.

**Test.** `test_strict_time_names_one_slow_node_among_many`.
