# A burst of lies that never arrived started the clock of `isolation_rounds`

A model that tested the judge found it. A node lied for ten rounds inside a cut, and again 350 rounds later. All neighbors isolated it one round after the first lie that reached them, and `isolation_rounds.max` was 321. A gate on it failed.

The mend for attacks in bursts had joined all equal hijacks before a reinstatement, whether or not the neighbor got any of their lies. A burst now starts a neighbor's clock only if `arrivals` has a row for it.

The test is `test_a_burst_that_never_arrived_is_not_timed`.
