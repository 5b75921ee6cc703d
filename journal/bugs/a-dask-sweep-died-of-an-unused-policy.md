# A Dask sweep died of a policy that no island used

Found by a model that tested 8f5c3ec1. It ended in a `KeyError`.

**Cause.** The worker looked for a copy of each file that is named, and only those in use travel.

**Fix.** It renames only those that it has copies of.

**Test.** `test_a_policy_that_no_island_uses_need_not_travel`.
