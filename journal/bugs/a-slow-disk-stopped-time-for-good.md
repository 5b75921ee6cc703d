# A slow disk stopped time for good

A model that tested the limits found it, and a review found the same with a slow store. With syncs of 0.35 s, a run stood still at about round 670. With writes of 0.4 s, the store was 12 s behind after 30 s.

A cell cuts four times a second, even while its time waits. The log synced and published each cut by itself, so the oldest only got older.
Cuts that come while the disk or the store is busy now share a segment. A cut in which no island got further does not hold time up.

A cut waits up to 1 s for the store before it is synced. A store that takes over about 1.25 s for a segment still falls behind. The test is `test_cuts_share_segments_so_that_a_slow_disk_or_store_is_kept_up_with`.
