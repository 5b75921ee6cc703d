# A `gather` in mid-run barred that host from rejoining

A model that tested the hosts found it on host 1. The same held for host 0, between its death and its return.

Any `summary.json` was taken for the sign of a finished run. Now a folder is refused if its run is complete, or if this host has seen that run to its end. Otherwise the host may join that run and no other.
Host 0 takes up a judged folder only if another host is still part of the run, or a command given again days later would return the old verdict.

The tests are `test_a_host_rejoins_after_a_gather` and `test_a_judged_run_that_is_over_is_not_taken_up_again`. It costs nothing.
