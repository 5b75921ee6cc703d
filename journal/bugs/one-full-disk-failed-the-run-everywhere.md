# One host's full disk ended the run on all hosts

A model that tested failing hosts found it, with a controller that restarted on an old disk just as the real one was full.

**Cause.** A worker's error counted as the machine's only where some code had wrapped it as such.

**Fix.** Every `OSError` of a worker is the machine's. Those of users' code have been wrapped by then, and still end the run.

**Test.** `test_a_full_disk_in_any_worker_costs_only_its_host`.
