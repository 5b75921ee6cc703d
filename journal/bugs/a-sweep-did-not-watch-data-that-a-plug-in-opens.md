# A sweep did not watch data that a plug-in opens by itself

This was a known issue of 0.4.0. A sweep that was resumed after such a file had changed mixed the results of both versions.

**Fix.** Python's audit hook tells each run which files a plug-in's code opens. Their digests travel with those of its imports, and are checked in the same place. A file that the run also writes is no data, nor is one of the system or of an installed package.

**Test.** `test_a_sweep_is_not_resumed_with_other_data_that_the_plug_in_opens_by_itself`, and the next.

**Cost.** Each run reads such a file once more. What a native library, a program or a class of the caller's opens is still unseen: only tracing system calls would show the first two.
