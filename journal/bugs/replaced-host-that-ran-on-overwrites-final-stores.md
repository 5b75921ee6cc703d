# The folder of a replaced host that had run on overwrote the final stores

A model that tested the hosts pulled a host's cable, and gave its address to a replacement. The run held. Then `gather` was given the old machine's folder, and `durable` was broken for good.
It came with the rule that the later copy of a store stands, and was never released. The old machine had gone on writing, so its stores were the later.

A later date says nothing unless both copies are of one history. Now a store that a host logged at the end of its last start stands against any other.
And no store is taken that a start wrote after another had taken over. A log's key says which start that was, and for a disk `part.json` does.

The test is `test_a_replaced_host_that_ran_on_does_not_give_the_stores`, which also covers a replacement that was killed.

`test_a_host_0_that_had_been_replaced_stops_nobody` covers the same mistake elsewhere, found by reading: a `stop` on such a machine passed for host 0's.
