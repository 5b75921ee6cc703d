# A sweep's `overload_a` could miss the greatest overload

A model that reviewed 0.4.0 read this in the code. An island lists 300 incidents, the worst per unit first, and the sweep took amperes from that list. Many overloads of a small converter so hid one of a large converter.

`Incident.excess` now gives the amperes, for both the list and the sweep. The greatest share per unit is in `harm` anyway.
The test is `test_the_greatest_overload_in_amperes_is_listed_among_any_number`.
