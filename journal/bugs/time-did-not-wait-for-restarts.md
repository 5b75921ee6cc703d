# Time did not wait for restarts, so a periodic crash got no verdict

A model that tested 0.4.0 crashed 16 nodes every 10 rounds. Kills came over 100 rounds late, the last never came, and the run was inconclusive.

Time waited for a kill only until the fork server had queued it, and never for a start. Once restarts cost more than their period, the queue grew without bound.

Each node now has a queue of its own, and time waits for its first step. A start counts as done once the new process stands ready at its gate; else the next kill would hit a process that had never run. Time also waits for a wake, and for a killed process that lacks a core, but not for one that hangs in its disk. A spare process is now always forked for a node's next restart. Before, it could be kept for a much later one.

The cost: on few cores such a run takes longer than the grid's time. Strict time does not wait, as before.

The test is `test_time_waits_for_restarts_that_take_longer_than_their_period`.
