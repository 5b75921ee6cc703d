# Under an ignored SIGCHLD, a plug-in failed and a killed keeper passed for a finished one

Seen by a model that read the connectors' code. A process that ignores SIGCHLD, or inherits that from a supervisor, gets no exit status of its children.
Trying a plug-in's file raised `ChildProcessError`. Worse, `subprocess` reports 0 then, so nobody stood in for a killed keeper of a rig's setpoints.

**Fix.** The keeper says that it has finished, and its status is not read. A plug-in's trial does without one. The command restores the signal's default.

**Test.** `tests/firmware/test_plug_in_code.py::test_a_caller_may_ignore_its_childrens_ends`;
`tests/firmware/test_rig_loan.py::test_a_caller_that_gets_no_exit_statuses_still_learns_that_the_keeper_was_killed`.
