# `check` foresaw nothing where long delay spikes took an island out of `minority`

Found by a model that tested the fixes to `check`, in 36 islands of 254 scenarios.

**Cause.** `check` gave the judge the events, but not the long spikes, which can leave a node in reach of only a hijacked one.

**Fix.** The spikes follow from the seed, so `check` draws them as a run does, for islands in which a node is compromised.

**Test.** `test_long_spikes_that_leave_a_node_with_a_hijacked_one_are_foreseen` in `tests/tools/check/test_check_agrees.py`.

**Cost.** They are not drawn for an open-ended scenario, which has ten million rounds.
