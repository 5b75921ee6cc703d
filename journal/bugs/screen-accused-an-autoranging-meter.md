# `screen` accused an autoranging meter

A model that tested the operator's tools found this. With three significant digits, 52.6 A has a step of 0.1 and 111 A one of 1. The column got the finer, so the repeats of 111 looked stuck.

A column's step is now that of its top decade, if that has just as many digits as the decade below. Going by the top decade alone would let a sensor that is frozen at 100.0 choose its own step.
The test is `test_three_significant_digits_make_no_ammeter_stuck`.
