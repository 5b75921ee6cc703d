# `export` of a sweep took other runs for the sweep's

Found by a model that tested 8f5c3ec1. After the hijack's victim and round were edited, the export had the new runs under the old figures.

**Cause.** Only counts, medians and maxima were compared, and a load step decided those.

**Fix.** Each run keeps a checksum of its voltages, shares, marks and honest nodes. The export compares every column of results that the stored table has, through the function that writes them.

**Test.** `test_a_sweep_whose_scenario_was_edited_is_not_exported`.

**Not chosen.** Comparing the version in `sweep.json` would refuse every sweep after an upgrade, even if its runs are the same. A digest of the scenario's text changes when a folder moves. A sweep of 0.4.0 has no checksum, and is held to its other columns.

Holding a sweep of 0.4.0 to all its columns was too much, as a later model showed: it was refused for a delay whose definition had changed. It is now held to four figures that kept theirs, as `test_an_older_sweep_is_held_only_to_figures_that_kept_their_rule` shows.
