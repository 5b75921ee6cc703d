# A live run fed a policy made-up samples, and blamed it

Found by a model that tested 8f5c3ec1. A policy that divided by its current failed before round 0, on samples of 0 A.

**Cause.** The throwaway nodes of the warm-up had the user's policy.

**Fix.** They have `screened`.

**Test.** `test_a_policy_is_made_once_at_each_start`.

**Cost.** The warm-up neither measures the user's policy nor takes its page faults. So at first [the slowdown left out a slow policy](the-slowdown-left-out-a-slow-policy.md).

**Open** on a rig without `--slowdown`. The expected failure is `test_a_rigs_policy_is_made_once_for_each_node`.
