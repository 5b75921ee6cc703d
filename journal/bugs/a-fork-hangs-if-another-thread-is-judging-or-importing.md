# A sweep or a run hung if another thread was judging or importing

Found by a model that tested the connectors. One thread made sweeps or live runs while another made virtual ones. Four threads with one call each gave 4 hangs and 1 error in 80 processes. 0.4.0 hangs too.

**Cause.** A fork inherits locks, but not the threads that hold them.

- In Python 3.11 each `functools.cached_property` has one lock for all instances, and the judge spends much of its time in them.
- A module that is being imported is locked, and half made. A worker that needs it waits for ever. If it is `numpy.random`, the worker fails in `reseed_numpy`.

**Fix** of the first. `system.caching.cached_property` gets a new lock in each fork. A descriptor without a lock would do too, but would change what threads of one process see of each other.

**Test.** `test_a_fork_can_use_each_cached_property_that_another_thread_is_working_out` holds every such property in a thread while it forks.

**Open** for imports. The xfail is `test_a_worker_can_import_what_another_thread_was_importing`.

| attempt | outcome |
|---|---|
| `reseed_numpy` passes over a half-made module | Tried. The error becomes a hang once the worker imports `numpy.random`, which is worse. |
| The fork forgets Python's module locks | Tried. The worker goes on with half a module, and lacks its names. |
| The fork waits until no other thread imports | Not built. It needs Python's private table of locks, and would hang a module whose top level waits for a thread that runs a sweep. |
