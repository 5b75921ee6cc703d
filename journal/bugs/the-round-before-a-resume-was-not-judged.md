# The round before a resume was not judged

I found it by reading, once no round was skipped. An estimate of 1.2 in the last round before a resume or a takeover was `held`. A model that listed the known bugs had also inferred that a node could come back with any setpoint that it had not committed lately.

A restart is listed as a fault from the round before it. The judge took the nodes for absent in that round, and allowed for rows that they might have run after it.

Where an epoch begins just as the last one ends, that round is now held to `range`, `hold` and the rule for joining nodes, and the store must fit the rows. It costs nothing.

The tests are `test_the_last_round_before_a_resume_is_judged` and `test_a_resume_must_find_a_setpoint_that_the_rows_account_for`.
