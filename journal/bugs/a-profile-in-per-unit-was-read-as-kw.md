# A limit's profile in per unit was read as kW

Found by a model that tested the connectors. Under `PV (p.u.)`, 0.2 became 0.2 kW. So did 20 under `PV (%)` with `multiply = 0.01`.

**Cause.** Per unit was not among the units that a heading can state, and any `multiply` passed for a conversion of percent.

**Fix.** Both need `unit`, unless `multiply` makes the whole at least 2 kW.

The first form took `kW per unit` for a fraction, and the second missed `pv_per_unit`; models that tested each found that. Now "per unit" is a fraction unless a unit of power comes before it.

**Cost.** A profile that multiplies a fraction by less than that must give `unit = "kw"`.

**Test.** `tests/scenario/test_plain_tables.py::test_a_fraction_is_not_taken_for_kilowatts`.
