# In a live run, one changed object of a plug-in's module became two

Found by a model that tested the fix of stale classes. After a trial call had changed an object with two names, `ACTIVE is STRICT` was false in the
controllers, the detector was off, and the verdict turned from `broken` to `held`. The last release, which sent no state, had it right.

**Open.** Two globals that name one object are now sent as one. An object that a list or another object also holds still arrives twice, if it has changed since the import.

**Cause.** Each global that differs from a fresh import is pickled and set by itself. One pickle of all would keep them together, but a C library
among them pickles and does not load, and would take the rest with it. That was reasoned, not built. The fix stays, as without it every changed
threshold is unseen in a live run.

**Test.** `tests/firmware/test_plug_in_code.py::test_a_changed_object_is_still_one_object_in_a_live_run`; its second case is a strict xfail.
