# `agreement` was `held`, and passed a gate, although it was judged in no round

A model that tested the verdict ran a policy that never steers, with one load moving by 1 kW each second. The grid stayed 2% low, and the verdict said `agreement held 0%`.

Any quiet round counted as a test, however wide the stir had made its tolerance. `judged` counted only calm rounds.

`agreement` is now exercised only by a value in a calm, quiet round inside the assumptions, and no promise is `held` where it was judged in no round.
Rounds with more stir are still held to the widened tolerances, and can break it. The test is
`test_a_promise_that_was_judged_in_no_round_is_not_held` in `tests/judge/test_whole_verdicts.py`.

About a fifth of fuzzed runs go from `held` to `not_exercised` on this promise. A site whose loads never rest cannot pass `held = ["agreement"]`.
That follows from the promise's definition of stir, which stays as it is.
