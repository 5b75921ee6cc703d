# A late reinstatement left a break in another island's hijack

A model that tested the [new rule for late orders](../a-late-order-is-moved-once.md) found it. One hijack had a node on each of two islands, and a late order reinstated one of them. `events` had the other as not hijacked for 30 rounds in which it lied. The verdict was right.

The order names no node of that island, so it had no new round there, and gathering ended the hijack when its node read the order.

The order now takes its round from what goes on of the hijack.

The test is `test_a_hijack_has_no_break_where_a_late_order_reinstates_its_node_of_another_island`.
