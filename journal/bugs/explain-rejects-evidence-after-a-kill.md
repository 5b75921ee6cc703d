# `explain` cried tampering when a run was killed just after a scheduled restart on an empty disk

A model that tested the records found it. The store had been wiped in rounds that the log never got, so no table had the restart.

The judge and `explain` now share one rule: a store that was written after the log's end has met the scheduled crashes up to that write. A crash that was due later excuses nothing.
A crash that was injected in those last rounds is in no file. Its empty store passes for a copy that is behind, but not once it has been written again.

The test is `test_a_disk_that_was_wiped_after_the_logs_end_is_no_sign_of_tampering`.
