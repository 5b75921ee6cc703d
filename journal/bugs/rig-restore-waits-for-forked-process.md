# A forked child of the caller held the restore up

Found by a model that tested the connectors. A script ran the rig in a thread and opened a pool. The rig stayed at the run's setpoints, and `run`
hung, until the pool was closed.

**Cause.** The keeper's cue was the end of a pipe from the launcher, of which each forked child has a copy.

**Fix.** The cue is the end of the plant's own line to the keeper. That process is the only writer, is no child of the caller, and forks nothing.
Without a keeper it writes nothing and ends the run.

**Test.** `tests/firmware/test_rig_loan.py`: `test_a_forked_child_of_the_caller_holds_no_restore_up`,
`test_the_launcher_stands_in_for_a_keeper_that_was_killed`.
