# A second `gather` sealed a store that had been replaced by a later one

A model that tested the fixes to `gather` put another run's store into a killed run's folder. `verify` named it, until a second `gather` vouched for it. Then `durable` was `broken`.

A changed store with sound pages and a late last write was taken for one whose controller had run on.

Now a log must show that too: its host must have segments that the folder was not sealed with.
The test is `test_a_later_store_stays_named_if_no_log_shows_that_its_host_ran_on`.

That was half a fix: a store named no run, so one that was replaced while its host's log grew too still passed. Signatures would not do, as most stores hold only a setpoint.
A live run now starts each store's sequence numbers at a label, 30 bits of a digest of the run's name and the node's. So every page says whose it is, in the same format.
`gather` and a rejoin refuse a store with another label, and one in place of a sealed store stays named.

A folder that 0.2.0 gathered lists no segments. There a changed store passes only if its host's log has rounds after those that were sealed.
Among the stores of 0.2.0's own runs, which have no label, nothing more can be told.

The tests are `tests/runfolder/test_store_labels.py`, `test_without_a_list_of_segments_only_later_rounds_account_for_a_later_store` and `test_a_rejoin_with_a_store_that_is_not_the_nodes_own_is_refused_by_name`.
