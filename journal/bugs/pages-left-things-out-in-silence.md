# Pages left runs, variants and incidents out in silence

Found by a model that tested 8f5c3ec1. A sweep's page drew a detector that failed in 15 of 20 runs as the best. A report counted only listed incidents, and called a thinned run's extremes those of all rounds.

**Cause.** The counts were only in the terminal and the tables.

**Fix.** The sweep's page gives each variant's broken and inconclusive runs, and how many variants it draws. The report says what its counts are of.

**Test.** `test_a_sweeps_page_says_what_its_figures_leave_out`.

**Two of these were not mended at first.** The count of incidents that break `safe` had only been relabelled as that of the listed ones. The judge now counts all, as `unsafe_incidents`, and `test_the_report_counts_the_incidents_that_are_not_listed` shows it. A battery that ran empty showed only as "0% at its lowest", as in 0.4.0. The report now says so in bold (`test_a_battery_that_ran_empty_is_named`).
