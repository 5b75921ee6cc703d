# A few lost long datagrams counted as one long cut

Found by a model that tested the fix for [cuts that spare the heartbeats](a-cut-that-spared-the-heartbeats-broke-agreement.md). A narrow path lost some datagrams at start-up and some 2,400 rounds later. All between was booked as a silence, and a policy that lifted the grid by 1.9% in that time got `held`.

**Cause.** Shorter arrivals never ended a row of losses.

**Fix.** The row ends once datagrams have arrived for over 10 rounds with no loss among them.

**Test.** `test_the_sound_rounds_between_two_losses_of_long_datagrams_are_no_hole`.
