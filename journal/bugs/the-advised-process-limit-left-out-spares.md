# The advised `ulimit -u` left out the processes for restarts

A model that tested 0.4.0 set the limit that gridsieve advised. The run failed before its first crash, since a restart's process is forked while the one that it replaces still runs.

The check now counts one more process, with its thread, for each node here that the scenario restarts. No node has more than one. The same count is held against `pids.max`. [An injected crash](an-injected-crash-passed-the-process-limit.md) was mended later.

The test is `test_the_processes_that_stand_ready_for_restarts_are_counted`.
