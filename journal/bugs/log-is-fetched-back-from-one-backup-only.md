# A host that had lost its disk fetched its log back from only one backup

A model that tested the hosts found it. While its first backup was down, a host copied 220 rounds to the second. After a wipe it asked only the first, so those rounds kept a single copy, and a second wipe took them.

The backup now keeps what it knows of each of the up to three candidates apart, asks each until it has answered, and passes what it fetches on to the present backup.

The test is `test_a_wiped_host_fetches_its_log_from_every_backup`. It costs 16 more threads, which sleep, on four or more hosts.
