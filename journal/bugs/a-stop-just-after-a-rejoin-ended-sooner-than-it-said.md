# A stop just after a rejoin ended the run sooner than it said

A model that tested several hosts gave `stop` on a host that had just rejoined a spread cell. The run ended 25 to over 200 rounds before the round that was printed.

**Cause.** That host's first round lay ahead of its mate. The mate counted the lead from its own round, and the earlier end won.

**Mend.** A mate runs to the confirmed end, unless it is over two leads behind that. The test is `test_a_mate_runs_to_the_confirmed_end_unless_it_is_far_behind`.
