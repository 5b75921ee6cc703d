# `explain` rejected an isolation that was proven twice

A model that tested the operator's tools found it. An observer lost its disk and proved a lie anew. It then lost its disk again, and got its first record back. `explain` said that the second was not in `verdicts.parquet`, and exited with 1.

Each row went to the record in the observer's final store, if that fitted. But that store says nothing of a row from before a lost disk. Such a row now goes first to an honest record that has no row yet.

The test is `test_an_isolation_that_was_proven_again_between_two_lost_disks_has_its_row`. Of 156 random runs with many lost disks, `explain` had objected to 6, and now to none. It cost nothing.
