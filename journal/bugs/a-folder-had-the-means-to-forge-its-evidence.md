# A folder had the means to forge its evidence

The manual said so, and a model that listed known bugs took it up.

**Cause.** The tape and the logs had the seed of the signing keys.

**Fix.** [It stays with the user](../where-the-keys-seed-is-kept.md), which also has the cost.

**Test.** `test_a_run_that_was_killed_replays_as_far_as_it_was_logged`.
