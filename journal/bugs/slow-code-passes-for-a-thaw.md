# Slow code just after a freeze passed for the thaw

It was known from the design of [witnessed gaps](../witnessed-gaps.md), and never seen. After a stall, waits for a core count with it, and controllers that all burn CPU make such waits themselves.

A wait now counts only if the controller's own last round took under a round of CPU time. It costs one reading of a clock in each round.
Code that stays under that is not told from a thaw. The test is `test_slow_code_does_not_pass_for_the_thaw_after_a_freeze`.
