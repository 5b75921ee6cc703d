# `check` gives no warning of a promise that breaks after the rounds that it runs

Found by the model that gave `check` its trial run. Load steps that are each safe, but too fast, break `safe` from round 450 on; in
a large fleet `check` runs 400 rounds.

**Open.** Trials at the fixed loads of the hardest rounds were the first attempt. They cover the whole scenario, but miss what only
changes cause: they let 22 of 339 generated scenarios through. Running every round would make `check` take as long as the run.

**Test.** The strict xfail `test_a_promise_that_breaks_after_the_trial_run_is_named` in `tests/check/test_check_agrees.py`.
