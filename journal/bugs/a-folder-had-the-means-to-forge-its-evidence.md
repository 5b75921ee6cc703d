# A folder had the means to forge its evidence

The manual said so, and a model that listed known bugs took it up.

**Cause.** The tape and the logs had the seed of the signing keys.

**Fix.** [It stays with the user](../where-the-keys-seed-is-kept.md), which also has the cost. A model that tested this found that `gather` left a resumable run's secret in its folder, from which the seed follows. It now removes that. A folder that can still be resumed has to keep it.

**Test.** `test_a_run_that_was_killed_replays_as_far_as_it_was_logged`.
