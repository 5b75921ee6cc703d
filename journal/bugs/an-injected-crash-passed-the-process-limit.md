# An injected crash could pass the limit on processes

We saw this while counting [the processes for planned restarts](the-advised-process-limit-left-out-spares.md). An injected crash also forks a node's next process beside its present one. Under a tight limit that fork failed, and the run with it.

Counting every node twice would refuse runs that work today, and refusing the event is needless. Where the limits have no room for a second process for every node, a node without a planned restart now gets its next process only once the last has gone. In strict time, that restart may come late.

The test is `test_an_injected_crash_forks_nothing_ahead_without_room_for_that`. It imitates the kernel's refusal, since `ulimit -u` does not bind root.
