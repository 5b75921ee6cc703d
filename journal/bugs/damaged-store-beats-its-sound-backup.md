# A store with a flipped bit stood against its sound backup

A model that tested the operator's tools found it. A killed run was copied, one bit of an isolation rotted, and `gather` was given both. It kept the damaged store.

Both had the same last write, and their bytes broke the tie. Only a part's damage was looked for. Now any damaged copy gives way to one that has more records, or the same and is sound and as late.

The test is `test_a_sound_store_stands_against_its_damaged_twin`. It costs nothing where the copies are alike.
