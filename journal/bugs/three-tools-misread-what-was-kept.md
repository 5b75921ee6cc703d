# `compare`, `export` and `gather` each missed something that was kept

A tester, a model, found all three. 0.4.0 has them too.

- **`compare`** judged a thinned live run afresh, and set those figures beside its twin's of all rounds. The attacked grid looked the better one. It now takes the saved verdict where a fresh one bears it out, as the report does.
- **`export`** runs a faulty node's own check again, to learn which reading it last believed. Across a thinned span that check believed a false sample, and the data set had a value that was never sent. The value is now null until the node has been seen to believe a sample again.
- **`gather NEW OLD`** left the old folder's outside faults behind, and judged without them. One function now adds faults to a folder, for `gather` and `verify` alike. The first try added them at each `gather`, which brought back one that had been taken back.

**Tests.** `test_compare_has_the_figures_of_a_live_runs_thinned_rounds`, `test_thinning_makes_up_no_reading_that_a_faulty_node_sent` and `test_a_new_folder_gets_the_outside_faults_of_its_parts`.

**What would not do.** Holding the reading from before the span is a guess, since the node may have believed a sample within it.
