# A guest's full disk was recorded as a wanted stop

A model that tested the hosts found it. `run` gave 3, but the folder of the open-ended run had no failure, and `verify` gave 0.

The failure was only in that host's last segment, and a second error of the disk came before that was cut. The last segment is now cut whatever the disk does, and every host logs the failure that the order to stop carries.

The test is `test_a_full_disk_on_another_host_is_a_failure_in_the_folder`. It costs nothing.
