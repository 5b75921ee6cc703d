# `compare` said that only one run broke a promise that both broke to the end

Found by a model that tested the operator's tools. One run's host was away just when the other's first violations began.

**Cause.** [Leaving out the rounds that one run lacks](compare-counted-rounds-that-a-lost-host-never-ran.md) went by the verdict's first few violations, and by their first rounds.

**Fix.** An island's broken promise counts unless it broke only after the last round that both ran.

**Cost.** One that broke only while the other run was away counts too. A note tells of those rounds.

**Test.** `tests/tools/report/test_compare.py::test_a_promise_that_broke_while_the_other_run_was_away_still_counts`.
