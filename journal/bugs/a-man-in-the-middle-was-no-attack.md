# A man in the middle did not count as an attack

A model that tested 0.4.0 from outside found this. The verdict put his harm "before any attack", `compare` found nothing to leave out, and `stale` blamed a detector for doubts that his values had caused.

**Cause.** All three asked whether a node was compromised, and he compromises none.

**Fix.** `Kind.attacks` names the attacker's events, for the verdict and for `compare`. `stale` takes an altered link anywhere in the island for an attack.

**Test.** The two tests of a man in the middle in `tests/judge/test_fair_verdicts.py`.
