# Liars that are down make a false majority with a new liar

A model that reviewed the controller found it. Their last readings, or their keys, still count, and an estimate leaves `range`.

**Open.** There was no new attempt. [The worlds](../range-and-strides.md) that are said to make it impossible have still not been run. The form with a mended sensor's last reading passes since the gains changed, and I know no rule that ensures it.

The expected failure is each `test_the_*_of_liars_that_are_down_make_no_majority`.
