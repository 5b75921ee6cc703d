# `check` gave an all-clear to a scenario that broke a promise after the rounds that it ran

Found by the model that gave `check` its trial run. Load steps that are each safe, but too fast, broke `safe` from round 450 on; in
a large fleet `check` ran 400 rounds.

**Cause.** The all-clear spoke for rounds that were never tried.

**Fix.** The trial has eight times the room, which covers every bundled scenario whole. Beyond that, `check` says how many rounds it tried, and neither
calls the loop stable nor gives the all-clear.

**What failed.** Trials at the fixed loads of the hardest rounds cover the whole scenario, but miss what only changes cause: they let 22 of 339
generated scenarios through. No bound at all would make `check` of a day's profile take hours.

**Cost.** `check` of a large scenario takes up to about half a minute of CPU time, where it took a few seconds.

**Test.** `tests/tools/check/test_check_agrees.py`: `test_a_promise_that_breaks_late_in_a_large_fleet_is_named`, `test_a_scenario_that_is_too_long_to_try_gets_no_all_clear`.
