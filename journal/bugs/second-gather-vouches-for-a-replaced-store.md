# A second `gather` sealed a store that had been replaced by a later one

A model that tested the fixes to `gather` put another run's store into a killed run's folder. `verify` named it, until a second `gather` vouched for it. Then `durable` was `broken`.

A changed store with sound pages and a late last write was taken for one whose controller had run on.

Now a log must show that too: its host must have segments that the folder was not sealed with.
The test is `test_a_later_store_stays_named_if_no_log_shows_that_its_host_ran_on`.

**Open** in one form, for which no fix was tried. A store names no run. So one that is replaced while its host's log grows too still passes for that host's, as it does in a folder that the last release gathered, which lists no segments.
The strict xfail `test_another_runs_later_store_stays_named` shows both cases. For the second it takes the list of segments out of a folder gathered today.
