# A hijack whose value was the truth made the run inconclusive

A model that tested the verdict gave `constant` a share of 0 on an idle island with exact sensors. The run gave status 3, as the hijack "never sent a false value".

That check is for an attack that the simulator failed to carry out. It took every round with an estimate for a chance to lie.

A round is now no chance if the constant equals the estimate, or if a `replay` has only unchanged estimates to play. Such a hijack tests nothing, the verdict notes that, and a gate fails.
The test is `test_a_hijack_whose_value_is_the_truth_tests_nothing`.
