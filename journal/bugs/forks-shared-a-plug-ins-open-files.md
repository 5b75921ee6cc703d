# Forks shared a plug-in's open files, and lacked its threads

Found by a model that tested 8f5c3ec1. `np.load` at the top of a policy's file gave `BadZipFile` live, and spoiled a sweep's later runs.

**Cause.** The file was loaded once, and controllers and runs were forked from that.

**Fix.** A trial load shows whether it leaves a descriptor or a thread, or changes the folder. If so, each controller and each run loads it. A restart's process does so before its round is due.

**Test.** `test_each_live_controller_has_what_the_file_opened_or_started` and the next.

**Cost.** A live run loads a policy's file once more. Loading every file in every controller would be simpler, but would give each a copy of a model that they can share.

A model that tested this fix found its cost. A restart's process was forked only 1 to 2 s ahead, so in strict time a file that loads for longer missed rounds, and the run was inconclusive.
Such a controller now has its next process from before round 0, and another from each restart on. That doubles its memory until its last restart. The test is `test_a_restart_in_strict_time_does_not_wait_for_a_slow_file_to_load`.

**Open:** a restart that follows the last one, or its own injection, by less than the time to load. The xfail is that test's second case.
