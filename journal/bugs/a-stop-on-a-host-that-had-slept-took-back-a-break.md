# A `stop` on a host 0 that had been suspended took back a break

A model that tested the core held host 0's monotonic clock back by 26 s, as a suspend does, in a run with `--slowdown`. Another host broke `safe` in round 720, and host 0 showed that. A `stop` on host 0 in round 1,700 then ended the run after 464 rounds, and it was `held`. 0.4.0 does the same.

**Cause.** An order tells when it was given by the clock of the host that gives it. No heartbeat moves the clock of another cell, so host 0 dated its stop 26 s back. The other hosts seemed to have missed it, and their later rounds were left out.

**Fix.** Heartbeats already tell how far other cells have got. A stop is now dated no earlier than the furthest round that its host has heard of. That host still ends by its own clock, and counts as away from then on. The tester's script gives `broken`, by `stop` and by Ctrl-C, and also if a guest has slept.

**Weighed.** Heartbeats could move the clocks of all cells in strict time, but one clock that jumps would then make every cell skip rounds. The host could also run until the order's round, but Ctrl-C would then take as long as the suspend had.

**Tests.** `test_a_stop_on_a_host_0_whose_clock_is_behind_takes_back_no_round` and `test_a_stop_is_due_after_every_round_that_was_heard_of`.

**Open, with no test,** if the host has had no heartbeat since it woke: in its first moments, or behind a cut. It then knows of no later time. I only read that in the code.

**What its tester found.** The cost needs no suspend. With host 0's clock 2 s behind, that host was listed as `lost` in 11 of 11 runs, and an event in the gap made the run inconclusive. The mend stays, since a false pass was worse. That has no test.

**The false pass is mended since,** also without a heartbeat. `CLOCK_BOOTTIME` counts a suspend, so a stop is dated by that too. `test_nor_before_the_rounds_that_a_suspend_has_hidden` moves that clock. No real machine was suspended.
