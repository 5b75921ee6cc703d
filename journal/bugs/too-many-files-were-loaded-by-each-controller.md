# Too many plug-in files were loaded by each controller

A model that tested [an earlier fix](forks-shared-a-plug-ins-open-files.md) found two things that release 0.4.0 did better.
`import pandas` in a policy cost 1,286 MiB for 24 controllers, against 282. A file that binds a port at its top failed live.

**Cause.** Any new thread or descriptor made each controller load the file. PyArrow's allocator starts a thread, and a port can be bound only once.
By the same rule, each controller would empty a log that the file opens for writing.

**Fix.** Neither that thread nor a descriptor that only writes counts. A file that cannot be loaded a second time while the first load lives is loaded once, as in 0.4.0.
Counting only Python's threads would need no name, but would leave forks without a native library's pool.

**Test.** `test_live_controllers_share_one_load_of_a_file_where_they_can_or_must`.

**Cost.** A file that each controller loads is tried once more on each host. The controllers of one that binds a port lack its threads, and share its open files.
