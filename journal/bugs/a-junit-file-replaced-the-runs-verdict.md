# A JUnit file replaced the run's own verdict

A model that tested gates gave this as a lead: `--junit OUT/summary.json`.

**Cause.** The path was checked only before the run, when nothing was there yet.

**Fix.** It is checked at each write. The command then ends with 2, and the run folder is whole.

**Test.** `test_nor_is_one_that_the_run_has_made`.
