# `gather` overwrote the only verdict that covered the thinned rounds

A model that tested 0.4.0 ran with `--disk-budget --no-tables`, and gave the advised `gather`. A gate that had failed became inconclusive for good, and the extremes of the thinned rounds were gone.
`verify --outside` did the same, and `verify` replaced the report.

Every command saved its fresh verdict, which rests on the kept rounds alone.

Now [the fuller verdict stays](../results-that-cannot-be-made-again.md) while a fresh one bears it out, and is kept aside once it does not.
The test is `test_the_verdict_and_the_report_that_cover_thinned_rounds_stay`.
