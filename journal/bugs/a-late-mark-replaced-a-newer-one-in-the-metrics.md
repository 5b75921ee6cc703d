# A mark that was told late replaced a newer one in the metrics

A model that tested the feeds once saw `gridsieve_marks` differ from the feed. Kills and empty disks of three hosts did not repeat it, and gave no line out of order.
It showed once host 0 had been away for over 20,000 items of news. It tells the missed ones before the verdict, and nine `hijacked` marks then turned `trusted` or `stale`. I do not know whether the first sighting had this cause.

**Cause.** The gauge took the last line of a pair for its latest mark.

**Fix.** It takes the one with the latest round.

**Test.** `test_a_mark_that_is_told_late_does_not_replace_a_newer_one_in_the_metrics`.
