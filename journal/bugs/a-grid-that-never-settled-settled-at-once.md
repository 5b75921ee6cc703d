# A grid that never settled had a settling time of 0

Found by a model that tested 9cd4876. On links 100 ms slow every node holds, and the grid stays wrong. A sweep gave 0 rounds, against 16 at 30 ms, and no unsettled step.

**Cause.** A step counted as settled after its last bad round. Each node was a piece of its own, so nothing was compared and no round was bad.

**Fix.** The stopwatch also notes the last round in which there was something to compare: all running healthy nodes have estimates, and either no node is down or the rest are connected.
A step without that is unsettled. It compares the whole island, and not each piece. My first fix asked for one piece, which would have called a policy unsettled that does settle on very old messages.
 An unsettled step has no time at all, or a policy that sends constants and never steers would still settle at once.
On two seeds of Tarnvale, none of the 211 steps changed.

**Others of the kind,** which were also best when nothing was measured:

- A sweep's `unsafe_s`, `overload_a` and `incidents`, and each run's `unsafe_s` in `compare`, were 0 for runs that end within start-up. They are now empty, and `compare` says "not judged". Its `added_unsafe_s` is a difference, and stays 0. So is `range_excursion` if it is 0 and `range` did not hold.
- A sweep's `uncaught` left out liars that no honest neighbor could reach.
- A sweep printed "100%" under a promise that no run had put to the test.
- `compare` would have said that nothing differs between runs with no round in common. I saw that in the code, and have no test of it.

The verdict's own counts (`unsafe_rounds`, `uncaught`) and its `excursion` are still 0 in such runs. They stand beside the promise's status and each liar's fate, which say so.

**Test.** In `tests/tools/sweep/test_sweep_answers.py`, `test_a_grid_that_never_settles_has_no_settling_time` and those after it.
