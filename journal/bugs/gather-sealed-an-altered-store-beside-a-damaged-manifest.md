# `gather` sealed an altered store as sound if the manifest was damaged too

This was the known cost of [an earlier fix](gather-blames-a-store-for-a-damaged-manifest.md), by which a damaged manifest vouched for no file.

Now its remaining lines still count for stores, which no log may have. A line that was itself hit is told from a changed file by its digits: a changed file's digest shares about 4 of 64, so one that shares over half is taken for the same.
If the store's line is gone or unreadable, nothing is left to show the change.

The test is `test_an_altered_store_stays_named_though_the_manifest_is_damaged_too`. Its case with the line gone is expected to fail.
