# `agreement` broke although no round was judged

A model that tested 0.4.0 from outside found this. Under loads that never rested, `trim` was `broken` and judged in 0%.

**Cause.** A round in a stir is held to a widened tolerance, but only calm rounds counted as judged.

**Fix.** A round that fails counts as judged. Calling the run `not_exercised` would have hidden a true failure.

**Test.** `test_a_round_that_breaks_agreement_in_a_stir_counts_as_judged` in `tests/judge/test_fair_verdicts.py`.
