# A shortened scenario meant another grid when it was read again

Found by a model that tested the connectors. A `load` event left a bus's PV alone in the command's run, and doubled it in a run of that folder's `scenario.toml`.

**Cause.** The bus's generation was kept apart for a load profile that began after the shorter run's end. That profile was dropped, and the reason with it.

**Fix.** Such a bus keeps a series of one row, its starting load. In 2,857 random sites the whole run, the shortened one, their second readings and an injected event now give the same loads.

**Test.** `tests/scenario/test_plain_tables.py::test_a_shortened_scenario_means_the_same_when_it_is_read_again`.
