# A man in the middle did not count as an attack

A model that tested 0.4.0 from outside found this. The verdict put his harm "before any attack", `compare` found nothing to leave out, and `stale` blamed a detector for doubts that his values had caused.

**Cause.** All three asked whether a node was compromised, and he compromises none.

**Fix.** `Kind.attacks` names the attacker's events, for the verdict and for `compare`. `stale` takes an altered link anywhere in the island for an attack, if its receiver took his values.

**Test.** The two tests of a man in the middle in `tests/judge/test_fair_verdicts.py`.

My first fix lacked that condition. A model that tested it showed that one intercepted round then excused a screening policy for blaming lateness, although such a policy drops what he changes.
No record says whether a plug-in screens, so the judge infers it from the receiver's mark and estimates. An attack of up to 20 rounds that parts no estimates explains nothing. Recording the fact would be better, but stored runs lack it.
