# A run deletes another thread's temporary folder

Found by a model that tested the connectors. A thread of the script kept a `TemporaryDirectory` and an open file in `threading.local()`. After `gridsieve.run` in the main thread, the folder was gone, and the file had its unflushed line two or three times. 0.4.0 does the same.

**Cause.** A run forks its caller. In each fork, CPython clears the other threads' states, and so finalizes their thread-local objects. Any use of `multiprocessing` with forks does that. Globals are safe.

**What failed.** I tried, outside gridsieve, to keep those objects alive across the fork. They can only be found by `gc.get_objects`, and that made another thread fail with a `SystemError` while it built a tuple.

**Not tried.** Fresh interpreters in place of forks, if the scenario has no class. That would also end [the hangs beside threads](a-fork-beside-a-matrix-product-hangs.md), at the cost of their start.

**Open.** `tests/plugins/test_callers_threads.py`.
