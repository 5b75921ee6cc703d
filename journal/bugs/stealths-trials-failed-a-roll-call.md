# The trials of `stealth` failed a live roll call

What is called open below ended when [a rehearsal of the run](../rehearsing-stealth.md) replaced these trials, and some of their tests went with them.

A model that tested users' detectors got status 3 and "no answer in 60 s" from a detector whose `__init__` takes 0.5 s, and from one that takes 150 µs to judge a hijack at round 6,000. Release 0.4.0 gave a verdict for both.

**Cause.** The [longer trials](a-long-warm-up-seemed-to-catch-stealth.md) make 176 instances, not 44, and each hears up to 6,000 rounds. All that is in the node's start, which showed no progress.

**Fix.** Each trial adds a little to the worker's stage, so the roll call waits while they go on. A hang still ends it. Counting the worker's CPU time would need no call from the attack, but would wait for good for an endless loop.

**Test.** `test_a_roll_call_waits_while_the_trials_of_stealth_go_on`.

**Cost.** The start is still that much slower, and the virtual engine still gives it only 10 minutes.

## After an injection

The same model found two more regressions, in trials that are made while the clock runs.

A copy is shown the first 100 rounds, and then those before the event. A detector that learns in the rounds between raised, and that ended the run with 3.
Where rounds are left out, a copy that raises now means that no lie can be tried, so `stealth` tells the small ones that a program gets. To count the exception as an objection would give it a gross lie that was never tried.
The test is `test_a_copy_that_raises_for_the_rounds_that_it_missed_gets_only_small_lies`.

**Open.** With a detector that takes 160 µs or more to judge, those trials pass the 1 s that slow code gets, and the run is inconclusive. They call one detector 7,811 times.
Five bisections in place of eight left 5,029 calls, and halved the share's lie against `trust`, so I took that back. Going back to the trials of 0.4.0 would let weak detectors pass again, which is worse.
The xfail is `test_hurried_trials_fit_into_a_second_with_a_detector_of_220_microseconds`.
