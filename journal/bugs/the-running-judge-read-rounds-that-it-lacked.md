# The running judge read rounds that it no longer had

A model that tested 0.4.0 from outside found this. After a line sensor's fault and a later one of the same node, a live run and `verify` differed in both directions, or the judge raised an IndexError.

**Cause.** A line's fault made no duty to trust, until another fault of the node became known. The duty then began long before the chunk, and a negative index read other rounds.

**Fix.** Every repair makes the duty, whatever the sensor. A wait that needs a round before its chunk raises.

**Test.** `test_a_later_fault_gives_the_running_judge_no_duty_in_the_past` and the next in `tests/judge/test_fair_verdicts.py`.
