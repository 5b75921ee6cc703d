# On a damaged folder, `report` and `gather` overwrote what could not be made again

A model that reviewed 0.4.0 removed a table from an interrupted run. `report` replaced the page and kept no copy, and `gather` did the same to the `summary.json` of any damaged folder.

A page was kept only if its heading changed, and both said "Inconclusive". Nothing kept a verdict, and a second damage lost the second page.

Now [one function](../results-that-cannot-be-made-again.md) replaces both files, and keeps each old one. Replacing one costs a check of the manifest.
The test is `test_each_damage_keeps_the_verdict_and_the_report_from_before_it`.
