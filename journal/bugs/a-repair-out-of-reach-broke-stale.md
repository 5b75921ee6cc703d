# A sensor that was mended out of reach broke `stale`

A model that tested 0.4.0 from outside found this. A node came back 200 rounds after its repair, and its neighbors' old `faulty` showed for a round or two.

**Cause.** `stale` counted a mended node's 200 rounds from the repair, although no neighbor could have heard of it.

**Fix.** It counts the rounds in reach. So does the count of false alarms.

**Test.** `test_a_node_that_was_mended_out_of_reach_has_yet_to_show_it` in `tests/judge/test_fair_verdicts.py`.
