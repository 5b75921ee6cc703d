# A named column in milliohms, feet or MVA was read in its key's unit

Found by a model that tested the connectors. `ohm_per_km = "R (mΩ/km)"` made each line 1,000 times too weak, and `load_kw = "p_mw"` each load 1,000 times too small.

**Cause.** Only a unit that some other key has counted as a unit, and only in brackets at the heading's end.

**Fix.** `scenario/units.py` knows the usual units of power, current, resistance and length. One in brackets must be the key's. So must one of the key's own quantity that ends the heading. `kVA` and `kWp` pass for `kW`.

A tester then found right headings that this refused, such as `R (mΩ/m)`, `peak_k_w` and `PeakW`, and spelled units that it missed. Those are read rightly now.

**Cost.** A unit that only a capital letter sets off, as in `PowerMW`, is not seen. `(A)` for a phase is taken for amperes, unless the heading has the key's unit in brackets too.

**Test.** `tests/scenario/test_foreign_tables.py::test_a_named_column_may_state_no_other_unit`.
