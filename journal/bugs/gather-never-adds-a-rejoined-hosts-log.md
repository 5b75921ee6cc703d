# `gather` silently never added the log of a host that had left in good order and rejoined

A model that tested the hosts found it. A run was `complete` if each start that had been found had an end. So host 0 deleted its own log, and no later gathering could hold both.

A run is now complete only if each host has one start, whose log reaches the run's end. Any round without a log may belong to a start that nobody here has heard of.

The test is `test_a_host_that_left_in_good_order_may_have_rejoined`. The cost is disk: a run in which any host restarted keeps its `records/`.
