# A scheduled loss of a disk just before its host died gave a false `broken` for `durable`

A model that tested the hosts found it. The crash's steps died with the log's last segment, and the judge took a crash without a row for one that never happened. It allowed for that only at the end of a run.

A restart now counts as on a lost disk if such a crash was due to end in the 2 s that a failing host can lose. The isolations must still come back from the neighbors.
The test is `test_a_crash_may_have_wiped_the_disk_in_a_hosts_last_moments`.
