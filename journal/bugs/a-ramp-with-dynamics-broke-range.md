# A ramp with dynamics broke `range`

A model that tested the new ramp saw it at any step of load. It was never released.

**Cause.** The current trailed a limit of power, and the plant flagged that limit all the same.

**Fix.** The current loop moves the power while that limit holds. A limit is flagged only once it is reached, as before.

**Test.** `test_gensets_with_dynamics_are_at_the_limit_that_they_flag`
