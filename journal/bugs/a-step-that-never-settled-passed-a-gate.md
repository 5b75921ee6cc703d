# A gate on settling passed firmware that never steered

Found by a model that tested gates. The grid was wrong for all 190 rounds until the load stepped back. That second step took 0 rounds, so `grid_right.max` was 0.

**Cause.** A step with no time was left out of the figures, and is `unsettled` only from 200 rounds on.

**Fix.** The rounds for which it was wrong are a lower bound, and count where they raise a figure. They give no figure by themselves, since a bound would then pass where it now fails.

**Test.** `test_a_step_that_never_settled_is_not_hidden_by_one_that_did`.

A null `max` would have failed sound firmware whenever an event follows a step closely.
