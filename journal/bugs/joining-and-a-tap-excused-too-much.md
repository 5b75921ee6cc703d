# The status `joining` and a man in the middle excused too much

A model that reviewed the judge's new exceptions ruled both wider than their proofs. Spoiled records then gave `held` for each.

**Joining.** The deadlines of broken and mended sensors paused whenever either node had that status, without end. But a node that has caught up, and has no usable neighbor, keeps the status while it offers values and judges those of others. A detector that doubts all its neighbors could so pause its own deadline.
The pause now needs a node without estimates, and ends after the 100 connected rounds in which `durable` has it get its records back.

**A tap.** It excused marks on its link for 200 rounds, even if the link was cut throughout, so that he altered nothing. Now only a tap on a link that can carry a timely message counts, and none under `screened`, which drops all that he alters.
The review also objected that a tap prolongs an older mark. That stays: if the older mark had no ground, it has broken `stale` already, and if it had one, altered messages are a true ground to keep it.

The tests are in `test_fair_verdicts.py`: `test_the_status_joining_stops_a_deadline_only_while_a_node_can_be_catching_up` and `test_a_tap_that_nothing_passes_is_no_ground_for_a_mark`.
