# Five tests hoped for a prompt machine or a free port

A model that read the tests for chance failures found them. None was seen to fail unprovoked.

- `test_no_wait_is_endless` cut the wait for a worker to 0.5 s. The same limit had since come to bound each answer of the scheduler, so one late answer gave "lost the scheduler" in place of "no workers". Stopping the scheduler for 0.7 s showed it. The test now speeds up the clock of that one wait, and passes with the same stop.
- `test_a_new_backup_gets_the_newest_segments_first_and_then_all` and `test_a_host_that_has_lost_its_disk_gets_its_log_back` name the backup that must get the log. But a backup that takes 0.75 s to answer is passed over, so both failed when the first answer was held for 1.2 s. Their hosts now have 60 s, and both pass with the same delay. Passing over a silent backup has a test of its own, `test_a_destroyed_host_loses_little_while_its_backup_is_amiss`.
- `test_a_run_that_is_stopped_before_its_event_passes_no_gate` slept for a second and took it that rounds had been run. It now waits until the log has 100.
- `test_a_slow_tab_gets_the_verdict_and_then_the_next_run` gave a second run the port that the system had lent to the first. Between the two, any connection on the machine could get it. Both now use one of the test worker's own ports.

What each asserts is unchanged, and so is the product.
