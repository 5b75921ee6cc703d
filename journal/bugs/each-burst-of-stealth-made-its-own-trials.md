# Each burst of `stealth` made its own trials, so a live run never started

What is called open below ended when [a rehearsal of the run](../rehearsing-stealth.md) replaced these trials, and some of their tests went with them.

A model that tested [the longer trials](a-long-warm-up-seemed-to-catch-stealth.md) found this. A burst is an event, and each played up to 6,000 rounds for every trial. A virtual run took 148 s, not 4, and a live one failed its roll call.
A trial near the run's end also showed the policy rounds that the run lacks.

A node's planned events now share one set of trials, at the start of the first and the end of the last, and within the run. A detector whose limit is narrowest between those two still catches the lie, as it would in one long event.
The tests are `test_the_bursts_of_stealth_share_their_trials` and `test_stealth_tries_no_round_that_the_run_lacks`.

[A scout](a-long-warm-up-seemed-to-catch-stealth.md) has since mended that case. Its test is `test_stealth_knows_a_limit_that_is_narrowest_in_its_middle_event`.
