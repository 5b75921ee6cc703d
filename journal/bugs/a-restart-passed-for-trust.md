# A restart passed for trust in a mended node

The checker in `tests/outside` found this, in a fuzzed run of `observer`. A neighbor never trusted a healthy node again, and `caught` held.

**Cause.** The judge takes a restarted node to trust everybody until its first verdict. That one round met the duty.

**Fix.** The rounds between a restart and the first verdict on a neighbor neither meet the duty nor count toward its deadline.

**Test.** `test_a_restart_is_not_yet_trust_in_a_mended_node` in `tests/judge/test_fair_verdicts.py`.
