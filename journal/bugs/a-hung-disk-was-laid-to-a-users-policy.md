# A hung disk was laid to a user's policy, and ended a resumable run

A model that tested hung disks found it. The disk froze while controllers started. Since they had a user's policy, the failed roll call counted as that code's, which would fail on any machine, and so sealed the run.

**Fix.** A hang is laid to a user's code only if the folder's disk takes a write just then. The same holds for a plant that stops in the run.

**Test.** `test_a_disk_that_hangs_at_a_start_is_not_laid_to_a_users_policy`.
