# A unit that a heading spelled another way was passed over

Found by a model that tested the connectors. `Power (Watts)` and `PowerMW` were read as kW, `Half hour` as hours, `ElapsedMinutes` as seconds, and a column `Minute` beside a date as its hour.

**Cause.** A unit counted only as a symbol at a heading's end, and any word for a time decided, whatever stood beside it.

**Fix.** Headings are split into words, also at capitals. A power's unit counts anywhere but after a number, and as a word too. A time in a unit that has no key is refused.

**Cost.** Such files now need `unit` or `time_unit`.

**What failed.** At first the earliest unit won, so `10-kW array (W)` passed as kW, and `hour_of_year` was refused. A model that tested the fix found both. The last unit now counts, or the last that stands alone in brackets: a second such model saw that `Load (W) 5 kW inverter` passed as kW.

**Test.** `tests/scenario/test_foreign_tables.py::test_a_unit_counts_however_a_heading_spells_it`, and the three after it.
