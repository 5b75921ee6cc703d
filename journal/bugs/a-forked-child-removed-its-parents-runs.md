# A forked child that exited removed its parent's unnamed runs

Found by a model that tested the connectors.

**Cause.** Their folder was a `TemporaryDirectory`, whose finalizer runs in a fork too.

**Fix.** Only the process that made the folder removes it.

**Test.** `tests/firmware/test_plug_in_globals.py::test_a_fork_that_exits_leaves_the_callers_runs`.
