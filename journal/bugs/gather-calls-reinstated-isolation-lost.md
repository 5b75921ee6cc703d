# After a kill, `durable` was called broken for isolations that had only been reinstated

A model that tested live runs found it. The stores were up to 25 rounds newer than the log. The judge asked for each isolation that no logged order had lifted, and voided records by every order in the store.

Each page has the round of its write, so a store can be read as of any earlier round. The judge now leaves out the orders that were stored after the node's last row.

The test is `test_an_order_that_only_the_stores_have_seen_lost_no_isolation`.
