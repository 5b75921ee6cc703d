# A wait counted twice in the wall time to an isolation

Where time waited, three rounds of 30 ms each gave an `isolation_ms` of 150, not 90. No release had this.

**Cause.** The judge added the rounds' length by the cell's paces to the growth of the rows' `late_ms`. That is right in strict time, where lateness runs from the slowed round.
Where time waits, it runs from when the wall clock had the round due, so both terms held the same lag.

**Fix.** There, the rounds count at their nominal length. The figures in the entries up to [ten minutes of 10,000](../ten-minutes-of-ten-thousand.md) are too high wherever time fell behind during the attack, and too low where it caught up.

The test is `test_a_wait_during_an_isolation_counts_once`.
