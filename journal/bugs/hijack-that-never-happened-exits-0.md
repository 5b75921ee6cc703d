# A hijack of a node that was down throughout gave status 0

A model that tested the fixes to the judge found it. Status 3 is promised for a scheduled event that never happened, unless a measured fault accounts for that. An ordered crash is none.

The fix for [a hijack that told no lie](liar-that-was-down-makes-the-run-inconclusive.md) went too far, and changed the test to match.

Such a run is inconclusive again, as in the last release. So a drawn scenario that crashes its own liar for the whole hijack gives 3, though nothing is wrong with the controllers.
The test is `test_a_hijack_of_a_node_that_is_down_throughout_never_happened`.
