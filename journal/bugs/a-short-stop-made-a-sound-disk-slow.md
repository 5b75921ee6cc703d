# A short stop made a sound disk a `slow_sync`

It was a known issue, left by [an earlier mend](skipped-rounds-hid-a-slow-sync.md). A stop of up to 10 rounds is no fault, so it was not taken off a sync that it met. The sound disk was listed, which lengthened deadlines. The feed took off no stop at all.

**Mend.** That entry says that the thread reads the same times in both worlds. But the parent process has seen the stop. The gathering takes off the last witnessed stop or freeze within a sync, however short. The feed counts a sync from when its controller last went on.

**Why only the last.** A sound disk's sync ends as soon as its process goes on. One that outlasts three stops of 8 rounds was slow, and taking all three off would bring back the false `broken` of that entry.

**Tests.** `test_only_a_pause_that_the_judge_is_told_of_is_taken_off_a_sync` has the new cases, and `test_a_sync_that_a_stop_held_up_is_no_slow_one` is for the feed.
