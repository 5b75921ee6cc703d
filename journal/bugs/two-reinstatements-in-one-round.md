# Two liars of one hijack that were reinstated in one round spoiled the run

A model that tested live runs found it. The first order continued the hijack for the other liar as a new event in that round, which the second order could not end. The folder's scenario was then refused.

An injected reinstatement now comes at least 12 rounds after any hijack that it ends, and injected events keep their order. It costs that delay.
Dropping the empty continuation would have renumbered the events in logs that are not yet gathered. One round apart is too little: a live node may skip it, and a `ramp` has not lied yet.

The tests are `test_two_liars_of_one_hijack_are_reinstated_at_once` and `test_any_accepted_sequence_reads_back_as_a_file`.
