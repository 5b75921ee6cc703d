# A forgery that worked was never due

A model that tested 0.4.0 from outside found this. A forged share of 0.68 against a true 0.50 took the grid to 1.11, and `caught` held.

**Cause.** A forgery had to be far from its node's honest estimate for 51 rounds in a row. Neighbors that believed it dragged that estimate within 0.15 of it in six.

**Fix.** The clock starts in the first round in which it is far off, and no later estimate stops it. No mark is overdue until a message that was far off has arrived. `must_catch` is true from that first round.

**Test.** `test_a_forgery_is_due_although_it_drags_its_own_nodes_estimate_along` in `tests/judge/test_fair_verdicts.py`.
