# A restart whose log was lost made sound stores `broken`

Gathering random parts of real logs had shown that `explain` could cry tampering. A directed run showed worse. A host came back on an empty disk for under 2 s, and the log of that start was lost while its stores were not. The verdict was `broken`: "its store lacks its isolation".
If the host came back once more on that disk, it was "restarted on its disk without its isolation".

Only other hosts' heartbeats told of a start with no log, and a short one passed for the last moments of the start before. But the disk knows: `part.json`, the key of offered stores and the next start's log each name the last start that ran on it.
`gather` now lists such a `restart` under `gone`, and keeps it there until its log comes. The run is inconclusive, and `explain` exits with 3. If the host came back again, that disk counts as old.

The tests are `test_a_restart_that_no_log_has_and_no_host_heard_is_named_until_its_log_comes` and `test_a_disk_that_last_ran_in_a_start_with_no_log_is_not_known_to_be_kept`.
The cost is that a lost host whose restart lacks its first segment leaves the run inconclusive, however short that start was.

Going by the stores' dates was rejected. A store that is newer than its log is usual after a kill, and must still be checked.
