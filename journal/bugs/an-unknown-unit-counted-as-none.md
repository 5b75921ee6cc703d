# A unit that was not known counted as none

Found by a model that tested the release. `[J]` and `(MWac)` were read as kW. `Pump (A) kW` with `multiply = 1.1` was read as a multiple, and `Roof (W) kW` got the advice `unit = "w"`.
Mending it showed more of the kind: `mW` was advised as megawatts, `PeakW` was kW, and a column of units in a historian's export was only mentioned as ignored.

**Cause.** Four sets of patterns each knew a few spellings, and whatever they did not match passed. Any `multiply` passed for a conversion of amperes.

**Fix.** [One reader of units](../one-reader-of-units-and-times.md). It gives a quantity and a size, or says that a symbol is unknown.

**Cost.** A name in brackets that looks like a symbol, as in `Heat pump (HP)` or `Load [shop]`, needs `unit`. So do amperes that `multiply` turns into a multiple.

**Test.** `tests/scenario/test_table_units.py`, which follows each refusal's advice and checks the power.

## A scale, and a unit that is a word

A tester, a model, saw `P (x0.1 kW)`, `P ('000 kW)` and `P (10³ kW)` pass as kW. A power of ten is now one pattern, on either side of the unit. At first it took in the name `bus_000`, as another model found.

For words, I held the reader against the 67 names that pint has for a power, an energy, a current or a charge, each as `Load (NAME)`. 38 passed as names, and so did `terawatts` and `TWh`. Now any SI prefix before a watt, ampere, joule, therm or volt makes a unit, and the trade's units of several words are known. 23 still pass, nearly all from physics, such as `hartree` and `abampere`.

**Open.** `Load (furlongs)` is still read as a name. Refusing all of pint's names would refuse `Load (barn)`, `(yard)`, `(pond)`, `(pole)` and `(section)`. Refusing plurals would refuse `Load (lamps)`. `test_any_unit_that_is_written_as_a_word_is_refused_by_name` is expected to fail.
