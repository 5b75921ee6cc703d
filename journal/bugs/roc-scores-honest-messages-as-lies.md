# A ROC took scores of honest messages for scores of lies

Found by a model that tested the clients and connectors afresh. A detector that never saw a lie got an AUC, and a delay of 0.

**Cause.** A sample was positive from the round in which the first lie was sent. It arrives a round later, or more.

**Fix.** A score is positive only once a lie has been delivered on its link. Until then it is left out.

**Test.** `tests/tools/sweep/test_sweep_study.py::test_a_detector_that_saw_no_lie_gets_no_rate_of_true_positives`. The test that redoes a curve from the
tables labels the same way now.
