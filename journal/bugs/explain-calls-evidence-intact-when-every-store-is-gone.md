# `explain` called the evidence intact when a killed run's stores were all empty or garbage

A model that tested the fixes to stored runs found it. Four isolations had been reported, no record of any was left, and the status was 0. The verdict named no store.

The fix that reads a store as of its last write caused it. A store without a sound page passed for a very early copy, of which nothing is due.

The judge now names such a store as damaged, if its controller had committed. `explain` exits with 3 if no store has a reported isolation and no wiped disk accounts for that.
That goes for a true early copy too: it breaks nothing, but it proves nothing either.
The test is `test_a_killed_runs_stores_that_hold_nothing_are_named_and_prove_nothing`.
