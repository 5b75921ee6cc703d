# One segment that went bad on a running host's disk kept the rest of its log from every other host

A model that tested the operator's tools read it in the code, and the test showed it.

A host checked its log only when it opened it. The receiver refused the whole batch with the bad segment, and asked for the same batch again. Now a host checks each segment as it reads it, and passes over one that is damaged.

The test is `test_a_segment_that_rots_on_the_disk_holds_up_no_other`. It costs a checksum for each segment that is read back.
