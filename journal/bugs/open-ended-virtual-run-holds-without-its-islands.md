# A stopped open-ended virtual run exited with 0, although its attacked island never ran

A model that tested the verdict ran three islands on two workers, and stopped the run. The third island had the hijack, and was still waiting for a worker.

The judge left out islands with no round, and took the stop of an open-ended run as meant.

An island that never ran is now named in `islands_not_run`, and makes the run inconclusive however it ended. If islands got unequally far, a note says so.
I first also made it inconclusive if a slower island had not reached one of its events. That contradicts "judged as far as it went", so only a gate fails for it.
The test is `test_an_island_that_never_ran_is_named_even_if_the_run_was_stopped_on_purpose` in `tests/judge/test_stopped_runs.py`.
