# A sweep lost a plug-in's random seed

A model that tested plants put `random.seed(1)` at the top of one. Runs repeated, but no two sweeps did, and none matched its `replay`.

**Cause.** A sweep loads the file once and forks each run, and Python seeds `random` anew in each fork.

**Fix.** Once a file's top level has changed that generator's state, forks keep the state. Keeping it always would give an unseeded plug-in the same noise in every run of a sweep.

**Test.** `test_each_run_of_a_sweep_has_the_seed_that_the_file_gave_to_random`.
