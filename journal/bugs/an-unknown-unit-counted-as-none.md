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

**Open.** `Load (furlongs)` is still read as a name. Refusing all of pint's names would refuse `Load (barn)`, `(yard)`, `(pond)`, `(pole)` and `(section)`. Refusing plurals would refuse `Load (lamps)`. `test_a_word_that_is_part_of_a_name_is_no_unit` has both.

## Any factor, and names that passed for units

Models that tested that mend found `P (kW·10³)` and `x0.5 kW` still read as kW, and `PWH`, `DBW-1` and `Chargers 4×10 kW` refused, which 0.4.0 had read.

**Cause.** A scale was a power of ten beside one of a few signs. And the new symbols were matched in any case, anywhere in a heading.

**Fix.** A power of ten with an exponent is a scale wherever it stands, and so is a factor below 1 after a times sign. Any other factor is one if it shares its brackets with nothing but the unit, as in `(kW/4)`. A count before the sign makes it a rating. `PWH`, `TWH`, `DBW` and `DBM` in capitals are units only alone in brackets, like `HP`.

A tester, a model, added `(thousand kW)` and `(kW, 000)`, which are now scales, and `row_000`, which is a name again.

**What failed.** I compared the old and the new reader on 4,080 made-up headings. My first pattern refused `PV 120x0.4 kW`, and let `L1×1000 kW` pass. Taking `(0.1%)` for a scale changed nothing, as that is no unit to the reader, so I took it out.

**Open.** A scale that looks like a rating or a count is dropped, as in `P (10 kW)`, `P (x1000)` or `P (kW) x2`. So is one in prose, as in `P (kW) scale 0.1`.

**Tests.** `test_a_unit_that_is_no_power_or_is_unknown_is_not_taken_for_kilowatts`, `test_a_word_that_is_part_of_a_name_is_no_unit` and `test_the_numbers_of_a_name_or_a_rating_are_no_scale`.
