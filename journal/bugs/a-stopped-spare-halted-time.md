# A restart's process that was stopped beforehand halted time

A model that checked [the wait for restarts](time-did-not-wait-for-restarts.md) sent SIGSTOP to a process just after it was forked for a restart. Time stood still, and after 60 s the run failed and blamed the plant. No release has this.

Time waited for that process to stand ready, and the fork server ignored the stop of a process that was no controller yet. It now discards such a process, as it does one that is killed, and forks another.

The test is `test_a_restart_whose_process_is_stopped_beforehand_gets_another`.
