# A backup that was taken during a run was judged `broken`

A model that tested the records found it. The copy reached `state/` 2 s before `records/`, and the judge held each store against the log's last row.

Only a host that ends in good order logs stores that are known to be final. Any other is now compared with the log as of the earlier of its last write and the node's last row.
A store that is merely behind cannot be told from a copy, so it proves nothing either way, like one that is absent. One that lacks an isolation from before its own last write is still `broken`.

The tests are `test_an_earlier_copy_of_a_store_breaks_nothing` and `test_a_store_that_lacks_an_isolation_of_its_own_time_is_still_broken`.
