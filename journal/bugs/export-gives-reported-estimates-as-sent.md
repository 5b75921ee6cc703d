# `export` gives an honest node's reported estimates as the sent ones

**Open.** Found by a model that tested the operator's tools. With one load step and no attack, `sent_est_voltage` differed from what the neighbors received in 4,123 of 4,768 rows, by up to 0.0057. In fuzzed runs it was up to 0.095.
A liar's rows have the message's own values, so a trained detector may learn that difference.

**Cause.** `screened` reports its estimates clipped to the safe range, and sends them unclipped. `rounds` has only the first.

**Why it stays.** No fix is possible for a stored run: every value beyond a bound is reported as that bound, and no table has the bounds or the messages.
New runs could record two more columns. That changes the size of a row in the log, which has no version, so the logs of unfinished runs would need a second reader. It was not tried.
Until then, a plug-in can record `neighbor.message` as scores.

**Test.** `tests/report/test_export.py::test_the_estimates_are_those_that_a_neighbor_received`, expected to fail.
