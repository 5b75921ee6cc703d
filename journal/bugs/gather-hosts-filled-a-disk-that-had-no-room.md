# After "no room", the advised `gather --hosts` filled host 0's disk

A model that tested 0.4.0 was left with 0 bytes free, and `--island` then failed too. Room was checked only together with the verdict, which that folder had already.

Now it is checked before any logs are fetched, and the command exits with 3. A full disk while the stores are written is no longer blamed on a silent host.
The test is `test_no_log_is_fetched_to_a_disk_without_room_for_it`.
