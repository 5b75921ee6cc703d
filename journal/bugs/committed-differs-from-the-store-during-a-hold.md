# A node that holds on a full disk can report a `committed` that its store no longer has

**Open.** It was a known issue, found by the fuzzer, and no rule can mend it. A node has committed X, and a write of Y is out on a slow disk when it is cut off. Within 20 rounds it must freeze on its committed setpoint.

In one world the write then fails, and in the other it lands. In both, the disk is full from then on. The node's inputs are the same until after it has frozen, and it may not move again, so in one world it holds another setpoint than its store has.
Writing in two steps only moves the same choice to the second step. Reporting Y while it holds X would break `hold` instead.

It takes all three faults at once, and ends with the hold or the full disk. A restart meanwhile begins from Y, a setpoint of its own from just before the hold.
`test_committed_is_what_the_store_holds_after_a_write_lands_in_a_hold` is the expected failure, and `test_no_frozen_setpoint_suits_both_ends_of_a_slow_write` runs the two worlds on the commit log.
`test_a_node_must_freeze_before_it_knows_which_setpoint_its_disk_will_keep` runs them on an island of real controllers.
