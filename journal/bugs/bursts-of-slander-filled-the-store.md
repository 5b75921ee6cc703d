# Bursts of slander filled an honest node's store, and ended the run

Found by a model that attacked the controller. The node's 32 neighbors signed records against each other and were reinstated, five times over.

**Cause.** Void records moved out only once fewer than 256 pages were spare, and their pages were free only after that sync. A commit can hold many more.

**Fix.** A commit that would not fit first repeats the last one without enough void records, and syncs that. A record takes one page, and a node stores at most 1,312 that count, so there is then always room.
The repeat keeps its sequence number, so a crash before the new commit's sync leaves the last one whole.

**Rejected.** Commits of at most 128 records need no change of the store. But slander would then hold up a true record for several syncs of a slow disk.

**Cost.** One more sync for each 256 pages that such a commit lacks.

**Test.** `tests/engine/test_store.py::test_a_commit_that_needs_more_than_the_spare_pages_makes_room_first`.
