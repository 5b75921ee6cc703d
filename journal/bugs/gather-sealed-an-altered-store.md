# `gather` sealed an altered store as sound if the manifest was damaged too

It was a known issue, left by [an earlier mend](gather-blames-a-store-for-a-damaged-manifest.md). The store of a host that failed is in no log, so the manifest had its only digest. With that line gone, `gather` took the store as it lay.

**Mend.** `run.json` has those digests too. It comes into the folder in the same draft as the stores, so the two never disagree. A second manifest in `records/` was weighed, but a kill between the two writes would leave one that blames sound stores.

**What stays.** If the store, the manifest and `run.json` are all damaged, nothing is left that could show it. A folder of 0.4.0 has only its manifest until it is gathered again.

**Test.** `test_an_altered_store_stays_named_though_the_manifest_is_damaged_too`, with the manifest cut short or deleted.
