# A data sheet's unit counted only in brackets

Found by a model that tested 8f5c3ec1. `capacity_ah` was read as kWh, `droop_ohm` as per unit and `resolution_mV` as volts. kHz was refused, and so was a row of units with only `uF`.

**Cause.** Bare words were distrusted, since a profile's heading holds a bus's name. Volts and hertz were of the quantity `other`, which is never converted.

**Fix.** A data sheet's heading holds no name, so a unit at its end counts. Volts and hertz are quantities.

**Test.** tests/scenario/test_sheet_headings.py.

**Not chosen.** Taking any last word for a unit would read `R_d` as days and `f_v` as volts. A single letter or a time counts only where that quantity is meant or named.

A later model found three more that were dropped: `‰`, a unit after a digit or alone (`CT1 mA`), and `mV` where a fraction is meant. It also found that a line's own inductance was refused beside an unused one per kilometre, which 0.4.0 read.
Their tests are in `tests/scenario/test_two_readings.py`.
