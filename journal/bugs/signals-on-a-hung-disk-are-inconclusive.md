# A crash, kill or stop of a controller whose disk hung made the run inconclusive

A model that tested live runs found it with `fsfreeze`. `waitpid` tells of a death or a stop only once every thread has obeyed, and the writing thread was stuck in the disk.
So a signal from outside had no witness. A scheduled restart waited for the death for good, and so did all restarts behind it.

The fork server now reads the state of a lagging controller's main thread from `/proc`, and a restart waits only for its own node. One that never came lasts to the end, as a measured `slow_sync`.
At first that needed no witness, and a model that tested the fix got it by stopping the fork server. Now the server must have seen the killed process linger.

The tests are `test_a_kill_or_a_stop_is_measured_while_a_disk_hangs` and `test_a_crash_lasts_while_a_disk_keeps_the_killed_process_alive`. They hide the reports from `waitpid`, since freezing a disk needs root.
