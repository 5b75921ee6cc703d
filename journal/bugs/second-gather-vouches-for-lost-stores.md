# A second `gather` sealed lost and altered stores into a new manifest

A model that tested the records found it. `verify` named a deleted and an altered store of a killed live run. After another `gather` it named neither.

The manifest was deleted unread, and a killed run's stores come from the disk as they are. Now a store that differs from its folder's manifest is no copy of anything.
Unless a log or a PART gives it back, the new manifest keeps its old digest. A store that is undamaged and was written after the sealed run's last round has changed by right: its host rejoined, or a backup was brought up to date.

The seeded test showed my first version wrong: a damaged store in a PART made a sound, sealed folder damaged for good. Only a folder that was never sealed inherits a PART's loss.
The tests are `test_a_lost_or_altered_store_stays_named_until_a_true_copy_is_given` and the one after it.
