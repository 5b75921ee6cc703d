# A `gather` before a rejoin froze the tables of a run with a budget

A model that tested 0.4.0 gathered a killed host 0, rejoined, and broke `safe`. The folder kept its early tables and their inconclusive verdict, and no later `gather` changed that.

Tables must never shrink, and `gather` compared their counts of rows. A thinned run gets fewer on purpose.

Now rows in rounds that were thinned since then are not counted, for which it reads the `round` column of thinned islands. Counting nothing for such islands would have been shorter, but would have let a real loss through.
The test is `test_rounds_that_were_thinned_since_a_gathering_do_not_freeze_its_tables`.
