# The end of a stopped cell was guessed, and feeds told of rounds that did not count

Models that tested and reviewed the earlier mends of `stop` found four forms of this.

- A spread cell that lagged, with one host cut off, ended 113 to 299 rounds after the round that `stop` had printed.
- With rounds under 10 ms, a host that was held up after it had obeyed could lose rounds that `stop` had confirmed.
- Host 0 of a lagging cell told of a break in round 970, and the run was `held` after 222.
- A host that missed the stop told its own feed of later rounds.

**Cause.** The logs had only the round in which the order was due by the wall clock. The gathering took each host's position at that time, half a second after the order, and added 60 rounds for one that had obeyed. The lead is 0.3 s at twice the pace, so 600 rounds of 1 ms. Each host guessed again for its feed.

**Mend.** The order carries the end that was confirmed, and each host logs that and when the order was given. A cell ends there, or where a host already was when the order was given. No host guesses any more which later news counts: each holds it back, and the one that gives the verdict tells what lies within it. A backup's answer carries the stop, so that it cannot free news before the order has come.

**Cost.** If a stop turns out not to end its cell, the last news is only in the feed of the host that gives the verdict.

**Weighed and dropped.** Never taking a round back would delete `stops.py`, but a host that is cut off for an hour would then lengthen the run by an hour. Dropping all later news would keep from host 0's feed all that it had held back while a lone guest was stopped behind a partition.

**Tests.** `test_a_host_that_was_held_up_after_it_obeyed_keeps_the_rounds_that_it_confirmed`, `test_a_host_that_hears_late_logs_when_the_stop_was_given_and_what_it_said`, `test_news_from_after_the_stop_of_a_cell_that_is_behind_is_void`, `test_nor_does_the_feed_of_the_host_that_missed_it` and `test_a_backup_that_takes_a_segment_tells_of_the_stop`.
