# The running judge waited for a host that it knew to be lost

A tester, a model, killed one host of a spread cell. A later break was shown, and `--fail-fast` acted, 1,561 rounds late, against 586 without the kill. The verdict was right.

**Cause.** The judge stayed 800 rounds further back while any host's log was behind, also one that had been silent for long enough to have its islands taken up.

**Fix.** Such a host is not waited for. If its rows come after all, the island is judged again, as it was after a longer cut.

**Test.** `test_a_judge_does_not_stay_behind_for_a_host_that_is_lost`.
