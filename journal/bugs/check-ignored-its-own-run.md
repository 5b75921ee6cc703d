# `check` gave an all-clear that its own run denied

Found by a model that tested 8f5c3ec1. A battery ran empty, and `agreement` was then not judged for 91% of the day.

**Cause.** Only the trial run's broken promises were kept.

**Fix.** The assumptions that it left are kept too, named, and withhold the all-clear.

**Test.** tests/tools/test_figures_agree.py, `test_check_gives_no_all_clear_that_its_run_denies`.
