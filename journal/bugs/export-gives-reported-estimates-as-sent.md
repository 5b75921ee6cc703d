# `export` gave an honest node's reported estimates as the sent ones

Found by a model that tested the operator's tools. With one load step and no attack, `sent_est_voltage` differed from what the neighbors received in 4,123 of 4,768 rows, by up to 0.0057. In fuzzed runs it was up to 0.095.
A liar's rows have the message's own values, so a trained detector could learn that difference.

**Cause.** `screened` reports its estimates clipped to the safe range, and sends them unclipped. `rounds` had only the first.

**Fix.** A row now has [both](../recorded-deliveries.md). No fix is possible for a stored run: every value beyond a bound was reported as that bound, and no table has the bounds or the messages.
There `sent_est_*` is null outside a lie, and the new `reported_est_*` has what the column used to have. The baselines send what they report, so their old folders keep the column.

**Tests.** `test_the_estimates_are_those_that_a_neighbor_received` and `test_what_an_old_folder_only_reported_does_not_pass_for_sent`, in `tests/tools/report/test_export.py`.
