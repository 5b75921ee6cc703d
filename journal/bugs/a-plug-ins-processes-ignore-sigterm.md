# A plug-in's processes ignore SIGTERM

I found it when a test's plug-in ended a multiprocessing pool with `terminate()`, and the virtual run sometimes hung. Leaving `with Pool(...)` makes the same call.

**Cause.** The run's worker ignores SIGTERM, and a process that it starts inherits that. The code of 0.5.0 does the same.

**Open.** A handler that does nothing would not be inherited past `exec`. But other code asks whether the signal is ignored, and I had no time to test that change. `close()` and `join()` work.

**Test.** `test_a_plug_in_can_terminate_a_process_that_it_has_started` is expected to fail.
