# The verdict said "policy screened" of a run in which every controller ran `trim`

A model that tested the verdict gave the only island a `policy` of its own. `check` also left out its warning for `trim`.

Both read `[control]`, and not the island's policy.

`policy` now names each policy that the islands have, and each island's verdict has its own. `check` reads the island's policy too.
The verdict's test is `test_the_verdict_names_the_policies_that_ran` in `tests/judge/test_whole_verdicts.py`.
