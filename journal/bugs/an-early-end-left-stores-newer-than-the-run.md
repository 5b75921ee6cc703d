# An early end left stores that were newer than the run

A model that tested the live engine stopped one plant process of two, and pressed Ctrl-C. The verdict falsely broke `durable`.

**Cause.** The launcher gave up on the stopped plant, and ended the run in that one's round. The other islands had [run 40 rounds further](../noisy-hosts.md), and a crash had wiped a disk there.
Their stores were logged as final, and their last isolations were announced and not judged.

**Fix.** The run ends in the furthest round. An island that never got there lacks rows, and is inconclusive.

The test is `test_ctrl_c_meanwhile_ends_the_run_in_the_furthest_round`.
