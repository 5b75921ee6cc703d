# A backup that sent heartbeats but did not answer was never passed over

A model that tested the hosts found it, with a firewall that dropped TCP between two hosts. The log had no copy, and a destroyed host took an announced isolation with it.

The backup was chosen by heartbeats alone. One that owes an answer for 0.75 s is now passed over too, and is asked again until it answers.

The test is `test_a_destroyed_host_loses_little_while_its_backup_is_amiss[only heartbeats]`. A network that stalls for that long now puts a copy of the log on a second backup.
