# A ROC dropped infinite scores

Found by a model that tested the connectors. A detector's surest alarms went uncounted, and it looked worse than chance.

**Cause.** The filter for NaN took infinities too.

**Fix.** They count as ±1e300, which the ledger's JSON can hold and a threshold can lie above. NaN still means no score.

**Test.** `tests/tools/sweep/test_sweep_study.py::test_an_infinite_score_is_the_surest_alarm`.
