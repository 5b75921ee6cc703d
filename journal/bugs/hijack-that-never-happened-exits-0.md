# A hijack of a node that was down throughout gives status 0

A model that tested the fixes to the judge called this a bug, since status 3 is promised for a scheduled event that never happened.

It is the intended result of the fix for [a hijack that told no lie](liar-that-was-down-makes-the-run-inconclusive.md): the verdict says that the hijack tested nothing, `caught` is
`not_exercised` unless another lie tried it, and a gate fails.

**What failed.** Status 3 was put back for a while. Then the test of random injections failed in CI, whenever its timing put a hijack and its reinstatement inside a pause.
The records of such a run settle everything, so it was taken out again.

The test is `test_a_hijack_of_a_node_that_is_down_throughout_tests_nothing`.
