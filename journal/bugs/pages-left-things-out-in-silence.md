# Pages left runs, variants and incidents out in silence

Found by a model that tested 8f5c3ec1. A sweep's page drew a detector that failed in 15 of 20 runs as the best. A report counted only listed incidents, and called a thinned run's extremes those of all rounds.

**Cause.** The counts were only in the terminal and the tables.

**Fix.** The sweep's page gives each variant's broken and inconclusive runs, and how many variants it draws. The report says what its counts are of.

**Test.** `test_a_sweeps_page_says_what_its_figures_leave_out`.
