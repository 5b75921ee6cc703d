# Gaps falsified the time to an isolation

A model that tested 0.4.0 from outside found this. One cut round in 16 turned 300 rounds into 11, and a gate passed. In another run a neighbor's pause counted as 70 rounds of delay, and a gate failed.

**Cause.** The time ran from the last start of a spell in reach. If the liar was down when the neighbor came back, there was no such start.

**Fix.** `isolation_rounds` and `isolation_ms` add up the spans in reach between the first lie and the isolation.

**Test.** The two tests of the rounds to an isolation in `tests/judge/test_fair_verdicts.py`.

The greatest figure changed by over 5 rounds in 19 of 714 fuzzed runs: it rose in 9 and fell in 10.
