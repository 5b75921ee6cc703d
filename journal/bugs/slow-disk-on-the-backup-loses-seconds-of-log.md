# A slow disk on the backup host left half of another host's log uncopied

A model that tested the hosts found it. With syncs of 2 s on the backup, a destroyed host lost about 400 of its 850 rounds.

Each segment held a connection until the backup had synced it. A new segment is now acknowledged once the backup has it in memory: to lose it then takes the loss of both hosts. After any broken connection
the sender asks again what the backup has. Old segments still wait for the disk, in batches, so that a long log cannot fill the backup's memory. Batching alone would have left a lag of one sync.

The test is `test_a_destroyed_host_loses_little_while_its_backup_is_amiss`. The finder's case now loses 2 rounds. The hosts' protocol has changed, so all hosts need the same release.
