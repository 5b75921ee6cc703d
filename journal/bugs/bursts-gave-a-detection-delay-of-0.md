# Bursts gave any detector a delay of 0

Found by a model that tested 8f5c3ec1. A detector that needs 30 lies had a median delay of 0 under five bursts.

**Cause.** Each burst was an attack, and the mark from the first counted as an instant catch of the others.

**Fix.** An attack that is marked in its first round, after an earlier one on the same node and victim was caught, is detected but has no delay. The first version did not count it at all, and a model that tested it showed that a missed liar then weighed twelve times a caught one.

**Test.** tests/tools/test_figures_agree.py, `test_a_mark_that_stands_is_no_new_catch`.
