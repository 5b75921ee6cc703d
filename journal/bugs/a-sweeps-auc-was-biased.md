# A sweep's `auc` was biased

Found by a model that tested 8f5c3ec1. It gave 0.9954 for a true 0.9988, which lay outside its interval.

**Cause.** Scores were kept finely only at the top, and all between two kept ones counted as the lower.

**Fix.** Both tails are kept finely. Ties are counted exactly, and half of the other samples between two kept scores count.

**Test.** tests/tools/test_figures_agree.py, `test_auc_is_the_mann_whitney_statistic`, against SciPy.

**Cost.** A run keeps up to 199 scores of each kind, not 150, with one more count each.
