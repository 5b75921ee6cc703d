# A plug-in that waited by yielding its core passed for one that other programs kept from it

A model that tested the fixes found it. A policy spun on `sched_yield` for 35 rounds while its own child ran, and the run held.

A yield counts as a wait for a core, and neither it nor a child's work is the controller's CPU time. Now all the time that a round spends in a user's code is that code's own, as it was for a program.

The test is `test_nor_does_code_that_yields_its_core_pass_for_one_that_is_kept_from_it`. The cost: at a fixed `--slowdown`, a plug-in that other programs hold up for over 10 rounds inside its own round is inconclusive.
