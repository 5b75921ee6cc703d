# A backup given as a PART did not give a finished run its lost store back

A model that tested the fixes to `gather` noted it. A complete run has no logs left, and without logs `gather` did nothing.

It now puts back each sealed store of which a PART has a copy with the very digest. The test is `test_a_backup_gives_a_finished_folder_its_stores_back`.
