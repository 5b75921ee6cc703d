# A study's ranking did not hold on each seed

The suite found it, after a swell had been allowed to lift [the ramp limit](../the-ramp-limit.md). The search then chose another attack on one node, whose harm is 46 to 71% on the study's own seeds. The study ranked that node above one with 41%. On one of four fresh seeds it does 41.5%, and the other 42.4%.

**Cause.** A study ranked by the mean, and only its JSON showed how far a node's seeds differ.

**Fix.** Two nodes are tied if their seeds overlap, or their 95% prediction intervals for one more seed do. The terminal, the page, the table and the JSON name the ties, and the headline says so of a tie for the most harm.

**What would not do.** The overlap of the seeds alone misses this very case: 46 to 71% lies above 40.5 to 42.2%. For a while the test checked only the means. A model that reviewed that ruled it less strict.

**Test.** `test_the_ranking_and_the_first_purchase_hold_on_fresh_seeds` checks every pair that the study orders, in all three of its lists, on each of the same four fresh seeds. `test_nodes_whose_seeds_overlap_are_shown_as_tied` checks the words.

Two models that reviewed this ruled it as strict as the manual, but a narrower claim than 0.4.0's: that test checked 5 pairs of lies on each seed, and this one checks 3, and 6 pairs of takeovers.
