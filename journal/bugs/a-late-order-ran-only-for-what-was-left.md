# A late order ran only for what was left of it

A model that reviewed the design kept a host from its store for 7 s, and injected a `cut` of 800 rounds. It ran for 153 there, and the status was 0.

The owner moved an event's end only if that had passed.

It now [moves the whole event](../a-late-order-is-moved-once.md), which begins some 25 rounds later than it did. The virtual repeat takes the same rounds.

The tests are `test_a_late_order_keeps_its_new_rounds_in_all_epochs`, those after it, and `test_a_late_order_comes_again_in_the_round_in_which_it_ran`.
