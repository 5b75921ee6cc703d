# Two hosts kept each other waiting for a third that had died

A model that tested [the wait for a slow start](hosts-gave-up-on-a-slow-start.md) killed one of three hosts before round 0. With `--wait 8`, the others still waited after 60 s. That mend had caused this, and no release has it.

A host counted each change of another's headway as headway of its own. So host 0 and host 1 raised each other's counts for ever. The earlier test had two hosts, and so no second one that waited. Now only host 0 passes on what it hears.

The test is `test_hosts_that_wait_for_a_third_do_not_keep_each_other_waiting`.
