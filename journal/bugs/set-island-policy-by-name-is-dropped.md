# Beside `--policy`, an island's policy that was set by name was dropped

Found by a model that tested the command line. A sweep labelled runs with a policy that had not run.

**Cause.** The resolver looked for the literal key `island.N.policy` among the overrides.

**Fix.** The file's own policies are marked as replaced before the overrides apply, and only what still bears the mark is dropped.

**Test.** `test_an_island_s_policy_that_is_set_beside_the_general_one_stands` in `tests/scenario/test_overrides.py`.
