# An attack in bursts hid a slow isolation

Found by a model that tested gates. A detector took 505 rounds, `isolation_rounds.max` was 45, and a bound of 50 passed.

**Cause.** Each burst is an event. Only those in whose own wait the mark fell were timed, each from its own first lie.

**Fix.** An isolation is timed once, from the first lie of the same attack that the neighbor left unanswered. An earlier attack of another kind does not start the clock, since it may be one that nobody may isolate.

**Test.** `test_the_rounds_to_an_isolation_count_from_the_first_burst`.
