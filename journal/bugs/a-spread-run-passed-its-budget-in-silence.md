# A spread run passed its budget in silence

A model that tested 0.4.0 saw 3.3 MB for a budget of 1.6, with no warning.

**Cause.** A judge compared its own host's log with the budget of the islands that it judges. With `--spread`, much of their rows is in other hosts' logs.

**Fix.** It compares the logs of all of those islands' hosts with those hosts' budgets, and thins its islands' part of the excess.

**Test.** `test_a_spread_islands_budget_counts_the_logs_of_all_its_hosts`.
