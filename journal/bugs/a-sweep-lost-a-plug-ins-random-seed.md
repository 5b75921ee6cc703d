# A sweep lost a plug-in's random seed

A model that tested plants put `random.seed(1)` at the top of one. Runs repeated, but no two sweeps did, and none matched its `replay`.

**Cause.** A sweep loads the file once and forks each run, and Python seeds `random` anew in each fork.

**What failed.** Forks kept that generator's state once a file's top level had changed it. Another model found that a draw changes it too, as in `import rich.console`.
All live controllers, and all runs of a sweep's worker, then drew the same numbers, which makes rates and error bars wrong without a word.
After a true seed, live controllers drew alike while virtual ones differed. That is worse than a lost seed, so the fix was taken back before any release.

**Fix.** The trial load notes whether the file calls `random.seed`, which a draw does not. Each run of a sweep then loads it for itself, just as a single run does. That costs one load for each run. Live controllers are still seeded anew.

**Test.** `test_each_run_of_a_sweep_has_the_seed_that_the_file_gave_to_random`.
`test_a_draw_at_the_top_of_a_file_does_not_make_the_runs_of_a_sweep_alike` failed with the fix.
