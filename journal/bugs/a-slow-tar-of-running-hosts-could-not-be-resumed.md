# A slow `tar` of running hosts could not be resumed

A model that tested backups found it. It read three hosts' folders with `tar` for 34 s while they ran. Each `registers.db` was malformed, and every resume failed.

SQLite moves its write-ahead log into the database every few seconds, so a copy that takes longer is torn. The folder's own ledger and logs only grow, and were whole.
A database that is a copy is now checked as it is opened. A torn one is set aside, and an empty one takes its identity, as a copy. Each host then proposes again what its folder has. A log is never fenced short of the folder's copy.

The check reads the whole database once, and the logs go back one segment at a time. The test is `test_backups_whose_votes_are_torn_go_on_from_their_ledgers_and_logs`.
