# A relay that its own load opened again broke `agreement`

Found by a model that tested the rule that controllers cannot make their own stir. A load of 2.5 ratings sagged the grid by 3% in the round of each reclosing, and was shed before a controller could act.

**Cause.** All of the mean voltage's sag was put down to the controllers, so the relay's moves were no stir.

**Fix.** For 50 rounds after a reclosing, the droop of that load is not theirs. It is worked out from the stated load and droops.

**Test.** `test_a_relay_that_its_own_load_opens_again_is_not_the_controllers_doing`.

The tester proposed the mean's error from before the reclosing. I did not build that: a controller that swings recloses its relay near nominal voltage, and would be excused for the next trough.

**Is the excuse too wide?** A reviewer asked that, since it grants the full droop for 50 rounds. I ran 108 relays and pumps with each of three controllers.

| controller | `agreement` broken | held | not exercised |
|---|---|---|---|
| built-in | 0 | 99 | 9 |
| swings by 3% | 105 | 0 | 3 |
| never steers | 36 | 18 | 54 |

The last row looked like false passes. But the promise gives 200 rounds after a load's step, so a controller that waits for 52 and then steers is sound. Beside a relay that opens within 50, it leaves the very same records as one that never steers.
`test_such_a_relay_hides_whether_a_controller_would_ever_end_the_sag` runs those worlds. So the 50 rounds stay. Try a controller without its relays too.
