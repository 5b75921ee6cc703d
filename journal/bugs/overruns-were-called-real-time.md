# Code that overran one round in eight was called real time

A policy slept 15 ms in each eighth round of 10 ms. Strict time said that 12.6% of the rounds were missed. Time that waits said "real time" and "0.000% missed", and named nobody. No release had this.

The test of real time allowed 2 rounds of lag, so that a short wait for a core costs nothing. Own time counted only from 10 rounds at once, or once the budget was spent. Code between those limits passed.

The plant already measured each such round. It now logs an `Overrun`, and `run.json` counts them by controller. They count as missed, as in strict time: the same run now gives 12.4% both ways.
A fleet's mean would hide one slow controller among a hundred. So one that overruns over 1% of its own rounds is named, and the run is not real time. A single overrun is let pass, since in a short run that may be a cold first round.

The plant looks four times in a round, so it could miss an overrun of a quarter. Looking five times as often still missed brief ones, and any that ended while the plant itself had no core.
Now a controller whose round has lasted too long works out its own time, and posts that on its page before it ends the round. The plant takes the greater of the two figures.

- The built-in controller never sleeps in a round, so its CPU time is enough. That costs a calm round nothing.
- A user's code may sleep. Its controller reads its threads' waits for a core as each round begins, and takes their growth off the round's length.
- A wait that the kernel does not tell of counts as sleep: without `schedstat`, or in a thread that began in that round. So the count errs toward an overrun.

The tests are `test_code_that_overruns_one_round_in_eight_is_named_and_not_real_time` and the two after it.
