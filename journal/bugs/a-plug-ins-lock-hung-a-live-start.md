# A plug-in's lock hung a live start

A model that tested [an earlier fix](too-many-files-were-loaded-by-each-controller.md) took an exclusive `flock` at the top of a policy. The live run never started. Release 0.4.0 ran it.

**Cause.** To learn whether each controller can load a file, it is loaded a second time while the first load lives. The second waited for the first one's lock.

**Fix.** A load that holds an exclusive file lock, as the kernel tells, is shared with no second try. A time limit on that try would mistake a busy machine for a lock.

**Test.** `test_live_controllers_share_one_load_of_a_file_where_they_can_or_must[flock]` hung.

**Cost.** The controllers of such a file lack its threads and share its open files, as in 0.4.0. A second load that waits for something else, such as a port, still waits.

A later model found that the check also saw the lock of a file that had been shared before, and so took another island's threads away. Only new locks count now. The test is `test_one_files_lock_does_not_take_another_files_threads`.
