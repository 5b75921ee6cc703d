# A host that rejoined with a damaged store got a false `broken` for `durable`

A model that tested the hosts flipped one bit of an isolation's page. The node joined and got the isolation back, as promised. But the host's survey of its stores did not note the damage, so the disk counted as whole.

The restart now says `disk=damaged` for that node. The tests are `test_a_host_that_rejoins_says_which_stores_are_damaged` and `test_a_host_may_come_back_on_a_disk_that_is_not_whole`.
