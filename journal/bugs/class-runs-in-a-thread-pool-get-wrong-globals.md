# A run in a thread can get a global that the main thread sets while it starts

Found by a model that tested the fix for threads. A loop that set a global, built a scenario and gave it to a pool of threads ran 2 of 20 with another value, in silence.

**Open.** A run puts its scenario's globals into the caller's own modules before it forks, and takes them back afterwards. [Taking turns](runs-in-two-threads-mix-their-plug-ins.md)
was the attempt: it keeps runs apart, but the caller's own assignments take no turn. Setting the globals only in the forked workers should mend it, and was not tried.
Building all scenarios before the first run starts avoids it.

**Test.** The strict xfail `tests/firmware/test_plug_in_code.py::test_a_global_that_the_caller_sets_while_a_run_starts_is_not_that_runs`.
