# PV with nothing to feed counted as a source

A model that tested grids opened the feeder of a PV converter with MPPT. The plant curtailed it to 0, and the judge broke `agreement` and `safe`, since it went by the stated ceiling.

Such PV now counts as a source only if its section has a load, or a converter that can take current. I did not call every section dead that has only PV, because loads that it cannot carry should still break `safe`.

The test is `test_pv_that_is_cut_off_is_dead_only_if_it_has_nothing_to_feed`.
