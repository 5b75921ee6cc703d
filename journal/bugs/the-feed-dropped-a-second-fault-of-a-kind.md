# The feed dropped a second fault of one kind, node and round

Found by a model that tested 8f5c3ec1. Two sensors that broke together gave one line.

**Cause.** It was taken for a rejoining host's repeat.

**Fix.** Such faults are numbered where they are planned.

**Test.** `test_two_faults_that_look_alike_are_both_fed_and_a_rejoin_repeats_neither`.
