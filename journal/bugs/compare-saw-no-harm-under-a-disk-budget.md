# `compare` said that an attack moved nothing, if the run had a budget of disk

A model that tested 0.4.0 got 0 V where the same run without a budget gave -71.6 V.

The twin inherited the budget. It has no attack, so it thinned the very rounds of the attack, and only rounds that both runs have are compared.

Now the twin has no budget, and a thinned virtual run is made again without one. That costs the time and the disk of whole runs.
The test is `test_compare_finds_the_same_harm_under_a_budget`.
