# A fork hangs beside another thread's matrix product

A tester, a model, called `sweep.run` from two or three threads, and all hung for good, in 2 of 2 tries. So did `gridsieve.run` beside a thread of the user's that multiplied matrices. 0.4.0 hangs too, and `OPENBLAS_NUM_THREADS=1` avoids it.

**Cause,** from the tester's debugger. At a fork, OpenBLAS shuts down its threads in the parent, although another thread is waiting for them in a product.

**Tried.** `einsum` in place of the product in a sweep's intervals. The tester's script then ended twice, but it also ended without the change on my two cores, so that shows nothing. It could not help the judge's products or the user's own. It is not in.

**Fix.** Most calls go to [a fresh interpreter](../a-deputy-beside-threads.md). A class needs one fork. That now keeps the interpreter's lock, and waits until every other Python thread sleeps: each can finish its native call, and begin no other.
It reads their states through `ctypes.PyDLL`, since Python's own `open` would let go of the lock. A call that computes for 0.1 s while no native thread does is not waited for, as it may never return.

**Not chosen.** One thread for OpenBLAS during the fork does nothing for a product that has begun. `_Fork` skips OpenBLAS's handler, but also that of `malloc`.

**Test.** `test_the_fork_for_a_class_waits_for_another_threads_product`.

## Other locks

The same tester had a sweep or a live run hang beside a thread that made virtual runs, with one thread for OpenBLAS. The fork inherits a lock that the other thread holds: that of a lazy import, or in Python 3.11 that of `cached_property`. The second is mended, and [the first is open](a-fork-hangs-if-another-thread-is-judging-or-importing.md).
