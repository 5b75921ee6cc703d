# Settings behind `functools.lru_cache` never reached a live run

Found by a model that tested the connectors. A script changed the object that a cached function gives. The live run used the default, and a sweep resumed after the change.

**Cause.** What a cache remembers was neither sent nor part of any fingerprint.

**Fix.** It is a part of the function like any other. Python has no call to read or fill a cache, so `caches.py` finds the keys through the garbage collector, and fills it with the function's code set aside.
Calling the function again in the other process lost: it would repeat its side effects.

**Cost.** A large cache travels with the class. A sweep is not resumed if the caller has put other entries in one. A cache that cannot be pickled is left to its function, with a warning.

**Test.** In `tests/firmware/test_plug_in_globals.py`, `test_what_a_cached_function_remembers_arrives` and the test after it.
