# `Meter 2 kW (avg)` was read as multiples of the load

Found by a model that tested the connectors. So were `L1kW` and `meter2_kw_mean`, and `power_w_avg` was read as kW.

**Cause.** A unit after any number counted as a rating, as in `5 kW pump`. But meters and feeders are numbered.

**Fix.** It is a rating only if that number begins the heading. A lone `W` also counts after `power`, or before a word such as `avg`.

**Cost.** `Pump 5 kW factor` now needs `unit = "scale"`.

**Test.** `tests/scenario/test_foreign_tables.py::test_a_unit_counts_however_a_heading_spells_it`.
