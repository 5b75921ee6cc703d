# An isolation missed the short breaks of a full disk

A model that tested the judge found it. A failed write was retried only every 8 rounds, so a disk with room for 5 could be missed each time, and `caught` broke.

A write that holds a record is now retried in the next round. The test is `test_a_record_is_offered_to_a_full_disk_in_every_round`.
