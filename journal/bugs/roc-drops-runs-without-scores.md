# A ROC left out the liars of runs without a score

Found by a model that tested the connectors. `detected` was 1.0 where it was at most 0.4.

**Cause.** Only runs that had the score were pooled.

**Fix.** Every run is pooled, and a liar without a score is missed. The new column `runs` says how many were conclusive.

**Test.** `tests/tools/sweep/test_sweep_study.py::test_the_liars_of_a_run_without_scores_count_as_missed`.
