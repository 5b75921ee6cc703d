# `range` was not judged for 60 rounds after the assumptions returned, and an estimate needed 30

A model that audited the judge noted that some grace is forced, but not its length. An outnumbered node must follow its liars until the news reaches it, and no longer.
In 300 runs in which most of an island lies or has biased sensors, and then recovers, a flat grace of 0, 5, 10, 20 and 30 rounds left 125, 68, 40, 9 and no breaks of `range`.
We did not choose 30, which would only have fitted the judge to the controller. After a reinstatement there is now no grace, as each node has the order in that round.

The controller reports an estimate inside the safe intervals of its last 60 rounds, and those still held what the false majority had said.
It now forgets them at any reinstatement, and starts again from its own sample and the board. An order ends the quiet, so `agreement` has its 200 rounds.
None of 200 directed runs breaks a promise now. The test is `test_an_estimate_is_back_in_range_soon_after_a_false_majority_is_reinstated`.
