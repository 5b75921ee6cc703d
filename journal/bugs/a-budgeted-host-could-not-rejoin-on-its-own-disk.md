# A host with a budget could not rejoin on its own disk

Found by a model that tested the new check of room at a rejoin. It was never released. A host with a budget of 2 MB held 1.1 MB on a disk of 3, and was refused.

**Cause.** The rounds to come were capped at the whole budget, although the logs that it held were part of that.

**Fix.** They are capped at what is left of the budget.

**Test.** `test_what_a_host_holds_when_it_rejoins_is_part_of_its_budget`.
