# A far converter's droop passed for a false voltage

**Mended.** `experiments/transients.py --faults --told` found it, on the seed 70062. It had been laid to a voltmeter that breaks in the round of a load step. That was wrong: the doubt is 29 rounds later, between two other nodes.

A load steps just before a sample. Its converter carries the step alone, and at a droop of 0.2 its bus falls by 0.056 until the line's current has risen.
The room for the line's inductance assumed that such a pulse lasts a tenth of a round. Behind so large a droop the line takes over sooner.

The room for each unit of the current's move is now at least the far converter's droop, in this node's units. That changes nothing unless this droop is over ten times the line's resistance, at rounds of 10 ms.

A model that tested this found that the line's noise counted as such a move, and hid the bias of a meter beside a small converter. Only the move beyond the noise counts now (`test_a_lines_noise_is_no_droop_of_a_small_far_converter`).

The test is `test_nor_does_a_far_converter_that_droops_by_its_step_until_a_long_line_takes_over`.
