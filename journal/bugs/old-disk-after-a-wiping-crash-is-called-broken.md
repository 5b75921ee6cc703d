# A host that was restored from a snapshot was called `broken`, if a crash event had wiped its stores in between

A model that tested [the fix before](gather-before-a-rejoin-hides-an-old-disk.md) found it, and no release had it. That fix dated a store by the number of its writes. A wiped store counts anew, so the snapshot had more, and passed as `disk=keep`.

A date is now the round of the write, with the count only to order the writes of one round. A crash event that spoils a disk dates it too, so that no earlier copy passes for it before its next write.

The test is `test_a_drive_dates_each_write_later_than_the_last_whatever_it_has_lost`, and the finder's script passes.
