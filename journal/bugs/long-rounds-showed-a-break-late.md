# Long rounds showed a break late

A model that tested 0.5.0 ran rounds of 100 ms. A break showed after 36 s, where the manual said a few seconds.

The running judge took a step each 400 rounds, however long those were. It also stays 316 rounds behind the log, as a fault that is measured later can excuse a break.

A step now comes at least every 4 s, which halves the worst delay. The 316 rounds remain, so that script still fails. To judge sooner would announce breaks that the verdict may take back. The manual now gives the delay in rounds.

The test is `test_long_rounds_are_judged_in_steps_of_as_many_seconds`.
