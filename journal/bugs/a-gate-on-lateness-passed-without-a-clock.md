# A gate on lateness passed on the virtual engine

A model that tested gates ran a firmware that takes 30 ms for each round of 10 ms. On the virtual engine `late_ms.max` was 0, and a gate of at most 10 passed.

That engine records a lateness of 0, and the verdict passed it on as a measurement. So it did with `missed_round_fraction` and `slowdown`.

All three are now null unless the run was live, and null meets no bound. The first two are also null for a live run with no rounds.
The cost: `verify` says that the saved summary of an older virtual run differs in those keys.
The test is `test_a_virtual_run_meets_no_bound_on_the_wall_clock`.
