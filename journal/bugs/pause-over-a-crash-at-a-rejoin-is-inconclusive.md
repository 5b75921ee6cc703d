# A pause over a crash, both begun while the host was away, made the run inconclusive

A model that tested the hosts found it. A host that rejoins takes only the last step that it missed, here the kill. The pause was dated by its own step, which was never taken, so it had no row though it kept the node down.

An event now begins with the first step that was taken while it lasted. The test is `test_a_pause_that_outlasts_a_crash_begins_with_the_kill_of_a_host_that_rejoins`.
