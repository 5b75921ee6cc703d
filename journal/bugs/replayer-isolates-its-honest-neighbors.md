# The controller under a replaying malware isolated its honest neighbors

A model that tested the fixes found it, before any release. The first proof of a replay asked only that a quote be the receiver's own words of another round.
An honest neighbor that has not yet caught a replayer quotes just that, so the hijacked controller signed isolations of it. I had seen this case, and wrongly took it for harmless.

The sender must now also repeat a message of its own, which an honest one does not. The price is that a replay is proved only in its first `age` rounds, and only if the original was heard.
The test is `test_a_replayers_own_controller_isolates_no_neighbor_that_quotes_it`.

**Open** in part. The same tester showed that an honest neighbor at rest does repeat itself, if its sensors read in steps and have no noise. The replayer's controller then still accuses it, on 1 of 40 seeds.
No mend was tried. The expected failure is `test_a_replayers_own_controller_isolates_no_neighbor_that_is_at_rest`.
