# A fast burst hid a fault of a slow log

A model that tested the operator's tools added 50 healthy rows at 100 Hz to a log of 1 Hz, and `screen` cleared a broken ammeter. 0.4.0 does too.
The median step was then the burst's, and with dynamics nothing follows from samples that are 100 rounds apart.

The samples that come after a gap in which the loops settle are now also tested as a slow log of their own.
The test is `test_a_fast_burst_hides_no_fault_of_a_slow_log`.

Gaps in the setpoint's column hid a fault in the same way, so the rows that have one are tested on their own too: `test_gaps_in_the_setpoint_hide_no_fault_and_make_none`.
