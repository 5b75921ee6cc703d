# An event that host 0 confirmed all alone is lost with its disk

**Open.** It is what remains of [confirmed orders that were lost](confirmed-orders-are-lost.md). Host 0 is cut off, takes an event, and is destroyed before any host has answered.

No rule can mend it. In one world the other hosts are dead, and `inject` must work, because the manual promises that while host 0 answers. In the other they are cut off, and no byte leaves host 0 before its disk is gone.
Host 0 sees the same in both. Waiting for a second host, as `stop` does, would break the first promise.

Such an event has hit only host 0's own nodes and plants, whose rows of that time are lost with it. So the folder is true to what it holds.
`test_an_event_that_host_0_took_alone_outlasts_its_disk` is the expected failure.
