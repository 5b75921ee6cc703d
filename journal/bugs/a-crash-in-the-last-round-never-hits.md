# A crash that was due in a run's last round made it inconclusive

A campaign of live runs showed it once in 632, in a run that was interrupted. The kill came a round late, just after the end, and the verdict said that it "never hit".

The judge dropped the rows from after the end before it looked for missing ones. It now drops them afterward, and such an event is not exercised.
The test is `test_a_crash_of_the_last_round_whose_signal_came_after_it_leaves_nothing_open`.
