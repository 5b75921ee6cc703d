# `screen` misjudged rounded readings

Found by a model that tested 8f5c3ec1. It accused the one converter with fewer digits, accused all if the readings had been 32-bit floats, and cleared a frozen one in any log with under six decimals.

**Cause.** All nodes got the median of the columns' last digits. That digit was sought to twelve places, which single precision lacks. And the controller's test for a stuck sensor is off for any sensor with steps.

**Fix.** Each column has its own digit, found to single precision. A rounded reading is stuck once its repeats have a chance under 1e-12, by the data sheet's noise or by the column's own rate of repeats, whichever is kinder.

**Test.** tests/tools/screen/test_loggers.py.

**What failed.** The first version accused a healthy logger that averages: its noise is far below the stated one, and its repeats come in long runs. The stated noise now counts in full only where the rest of the column mostly changes. Otherwise it is that of a mean of 1,000 samples.

A model that tested the fix found that a column of zeros in pu got a last digit of 1 pu, and so excused itself. Capping a constant column's digit at 1 V then accused a steady `0.38` kV. Such a column now has the digits that it is written with, and one of zeros the finest of its kind.

Reading a constant's digits as written was wrong too, as a third model showed: Parquet has none, and pandas saves 0.40000 as 0.4. I had even changed my test's value to text to fit.
A constant now has at most the digits of the moving columns in its unit. Without any, a frozen 0.4 kV and a logger with steps of 100 V give the same table. That converter is then listed as not checked against its droop line.
The tests are `test_a_coarse_voltage_may_never_move` and the next.
