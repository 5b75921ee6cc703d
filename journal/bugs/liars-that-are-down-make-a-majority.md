# Liars that are down make a false majority with a new liar

**Open.** A model that reviewed the controller found it. Their last readings, or their keys, still count, and a share estimate leaves `range`.

`test_liars_that_are_down_and_leave_their_keys_look_like_a_healthy_majority` runs the three worlds, with the same samples and datagrams bit for bit.
No controller can keep both `range` and `agreement` in all three. Ours keeps `agreement`, though `range` should come first.
That would take a node to follow only what its links vouch for, so a leaf that cannot move would never agree, even with no liar about. I did not build it.

The form with only the last readings is no such conflict: a wait of 130 rounds mends it, and [broke a kept case](../range-and-strides.md) of `agreement`.
The expected failure is each `test_the_*_of_liars_that_are_down_make_no_majority`.
