# A replay waited for hung code

A model that tested firmware replayed a build that hangs, and got no end.

**Cause.** Each program had 30 days, and the watchdog was off, in case of a debugger.

**Fix.** Only the program that `--debug` names has that time. The watchdog rests while a node stands in pdb.

**Test.** `test_but_code_that_hangs_fails_a_replay_as_it_does_a_run`. The test of a breakpoint now outwaits a watchdog of 2 s, as one of 0 s would end any replay.
