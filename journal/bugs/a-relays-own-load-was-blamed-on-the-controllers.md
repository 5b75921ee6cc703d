# A relay that its own load opened again broke `agreement`

Found by a model that tested the rule that controllers cannot make their own stir. A load of 2.5 ratings sagged the grid by 3% in the round of each reclosing, and was shed before a controller could act.

**Cause.** All of the mean voltage's sag was put down to the controllers, so the relay's moves were no stir.

**Fix.** For 50 rounds after a reclosing, the droop of that load is not theirs. It is worked out from the stated load and droops.

**Test.** `test_a_relay_that_its_own_load_opens_again_is_not_the_controllers_doing`.

The tester proposed the mean's error from before the reclosing. I did not build that: a controller that swings recloses its relay near nominal voltage, and would be excused for the next trough.
