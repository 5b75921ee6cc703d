# With the same `--timeout` on every host, a host's log was never collected

A model that tested the hosts found it. Each guest left its log with its backup, which was leaving too. An island that broke promises had no row, and the run gave 0.

A guest that is told to end now hands all that it holds to host 0. If it cannot, it exits with 3 and says where its records are; it used to say that host 0 had them.

The tests are `test_hosts_that_are_all_told_to_end_leave_their_logs_with_host_0` and `test_a_host_that_leaves_does_not_say_that_host_0_has_what_it_has_not`. Leaving now takes as long as copying the log.
