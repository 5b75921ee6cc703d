# A bus's generation vanished when its scenario was read again

Found by a model that tested the connectors. A PV bus had a load column of zeros. The command held, and `run(load(...))` or the run's own `scenario.toml` broke `safe`.

**Cause.** Only the table's reader knew that the column was a load. The second reading saw a series without a positive value, took it for a net load, and folded the generation into it.

**Fix.** A series that a scenario already holds is a load, as the first reading has folded all that was to be folded.

**Test.** `tests/scenario/test_foreign_tables.py::test_a_scenario_means_the_same_when_it_is_read_again`.
