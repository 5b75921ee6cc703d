# `gather --hosts` failed on all hosts but one when they shared a file system

A model that tested the hosts found it. Each host gathered into the same folder, took the others' lock for a run, and judged after giving its own up, while another rewrote the tables.

With `--hosts` a command now waits for the lock, and every `gather` holds it until its verdict is saved. A gathering that has nothing new changes no file.

The test is `test_hosts_that_share_a_folder_gather_it_in_turn`.
