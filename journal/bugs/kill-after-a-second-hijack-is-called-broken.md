# After a kill, a store with a newer isolation "lacked the reinstatement"

A model that tested the fixes to stored runs found it. A liar was isolated, reinstated and hijacked again, and the run was killed before its log had that hijack. `durable` was `broken`.

The judge read a store as of the log's last round, but dated only its orders. The second isolation was taken for the first.

An isolation now counts from the round that it is signed with. The test is `test_an_isolation_that_only_the_stores_have_seen_lost_no_order`.
