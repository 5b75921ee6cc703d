# What a missed stop still does (open)

[An earlier mend](host-0-told-news-from-after-a-stop.md) left three bugs open. Each has a test that is expected to fail.

**Host 0 tells news from after the stop if its cell was behind.** A model that tested that mend stopped a spread cell that was 15 s behind, while one host was cut off. The run was `held` after 222 rounds, and host 0's feed had a break in round 970. Host 0 drops news only from the round that the wall clock had due, but the gathering ends the cell where its hosts were. We weighed dropping all news from host 0's own last round on, and did not try it: a host 0 that is behind its mates would then keep isolations that count out of its feed. A mend needs each host's pace at the stop. The test is `test_news_from_after_the_stop_of_a_cell_that_is_behind_is_void`.

**The host that missed the stop tells its own feed of later rounds.** It frees its news once that is backed up or taken, whatever the others have obeyed. No mend was tried. The test is `test_nor_does_the_feed_of_the_host_that_missed_it`.

**A host that is cut off until the others have ended runs on.** Nobody is left to tell it, and it cannot tell a stop from their failure. No mend was tried. The test is `test_a_stop_ends_a_host_that_was_cut_off_until_the_others_had_ended`.
