# A sweep's `overload_a` could miss the greatest overload

A model that reviewed 0.4.0 read this in the code. An island lists 300 incidents, the worst per unit first, and the sweep took amperes from that list. Many overloads of a small converter so hid one of a large converter.

`Incident.excess` now gives the amperes, for both the list and the sweep. The greatest share per unit is in `harm` anyway.
The test is `test_the_greatest_overload_in_amperes_is_listed_among_any_number`.

A sweep's `overload_a` and a trial's failures still come from that list. They need only the worst and the first of each kind, which it always keeps. Keeping them apart would add keys to `summary.json`. A trial's causes now come from the full count.
`test_no_figure_of_a_sweep_or_a_trial_depends_on_how_many_incidents_are_listed` compares them all with those of an uncut list. It found no wrong figure.
