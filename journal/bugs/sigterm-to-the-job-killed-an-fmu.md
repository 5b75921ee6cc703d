# SIGTERM to the whole job killed an FMU, which was then blamed

Two models that tested the connectors found it. `timeout` around an open-ended run gave status 3 and "the FMU crashed: Terminated". Release 0.4.0 gave a verdict.

**Cause.** Each FMU had been given a process of its own. Every such child took SIGTERM's default, although its parent, a worker, ignores that signal and finishes its round.

**Fix.** A child ignores SIGTERM if its parent does. Ignoring it in the child's first function would have left a moment in which it kills.
At its exit Python sends SIGTERM to a fork and waits for it, which could now last for ever, so forks are killed then.

**Test.** `test_a_unit_outlasts_sigterm_to_the_whole_job_but_not_a_failed_run`.
