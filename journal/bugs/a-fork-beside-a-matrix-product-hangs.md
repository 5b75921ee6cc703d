# A fork hangs beside another thread's matrix product

**Open.** A tester, a model, called `sweep.run` from two or three threads, and all hung for good, in 2 of 2 tries. So did `gridsieve.run` beside a thread of the user's that multiplied matrices. 0.4.0 hangs too, and `OPENBLAS_NUM_THREADS=1` avoids it.

**Cause,** from the tester's debugger. At a fork, OpenBLAS shuts down its threads in the parent, although another thread is waiting for them in a product.

**Tried.** `einsum` in place of the product in a sweep's intervals. The tester's script then ended twice, but it also ended without the change on my two cores, so that shows nothing. It could not help the judge's products or the user's own. It is not in.

**No test,** since I found no way to force a fork into the midst of a product.

## Other locks

The same tester had a sweep or a live run hang beside a thread that made virtual runs, with one thread for OpenBLAS. The fork inherits a lock that the other thread holds: that of a lazy import, or in Python 3.11 that of `cached_property`. The second is mended, and [the first is open](a-fork-hangs-if-another-thread-is-judging-or-importing.md).
