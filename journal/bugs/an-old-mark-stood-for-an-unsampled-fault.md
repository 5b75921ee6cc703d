# An old mark had to stand for a fault that nobody had sampled

A model that tested the hosts found it. An ammeter was mended, and its node was still `faulty` when the plant's host was killed. The ammeter died again while there was no plant.
The old mark ran out, and the node saw the new fault in its third sample. `caught` was `broken` in the round after the plant came back. 0.4.0 passed that run.

**Cause.** A mark must not lapse while its fault lasts, and an older mark counts as this fault's once the fault has shown for over 10 rounds. A dead or noisy sensor counted as showing in every round, with samples or without.
A pause of the node and its neighbor gave the same false verdict in a virtual run.

**Fix.** Those 10 rounds add up only while both nodes run and have samples, and no mark counts before the first such round.
Of 400 runs with two faults of a sensor and pauses around them, 6 were `broken` before and none is now. None of 160 fuzzed verdicts changed, of which half were of `observer` and `threshold`.

**Test.** `test_an_old_mark_is_not_taken_for_one_of_a_fault_that_nobody_has_sampled`. It also shows that a lapse after the new mark still breaks `caught`.
