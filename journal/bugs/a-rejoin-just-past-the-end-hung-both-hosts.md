# A host that rejoined just past the end never ended

A model that tested the core saw both hosts of a spread run hang once, after host 1 had rejoined in round 3503 of 3500 while host 0 lagged. It could not repeat that in 35 tries. Forcing the first round repeated it: 603 of 600 hung, and 601 did not.

A launcher ends its part a few rounds after the last. This host's time stood at its first round, which was short of that, and waited for the other host to come within two rounds of it. That host never goes past the end.

A host that has no rounds to run now ends once its time has reached the run's last round.

The test is `test_a_host_whose_first_round_turns_out_to_be_just_past_the_end_ends`.
