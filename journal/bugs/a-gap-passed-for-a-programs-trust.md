# A gap passed for a program's trust in a broken sensor

Found twice by a model that tested the manual's screening program. It never answered 0, and `caught` broke with "trusts it again".

**Causes.** Since [old marks lapse](a-programs-old-marks-were-used-again.md), a neighbor that came back from a cut was `trusted` for the round before the program's answer. And a policy is told to forget at a reinstatement, while the judge allowed that only at a restart.

**Fix.** A lapsed mark leaves the neighbor `stale` until the next answer. The observer's reinstatement gives the 50 rounds that a restart does. I first gave them for the subject's too, but that hid a known miss of the stock controller, on a meter that was never hijacked.

**Test.** `test_a_gap_is_not_taken_for_its_trust_in_a_broken_sensor`.
