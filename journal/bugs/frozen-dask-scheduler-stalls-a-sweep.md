# A frozen Dask scheduler stalled a sweep for good

Found by a model that tested the connectors. It was a lead from reading, with that of a frozen worker.

**Cause.** The question for its workers had no time limit.

**Fix.** It has the 2 minutes that a scheduler without workers gets. A frozen worker was no bug: Dask gives its runs to others after `worker-ttl`.

**Test.** `tests/tools/sweep/test_sweep_cluster.py`: `test_a_frozen_scheduler_ends_the_sweep`, `test_a_frozen_worker_costs_time_and_not_the_sweep`.
