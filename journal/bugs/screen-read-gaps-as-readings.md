# `screen` took gaps and marks for readings

Found by a model that tested 8f5c3ec1. An empty flag counted as 0, -9999 as a voltage, and `44%` was divided by 100 twice. Flags with decimals and the log of a blackout were refused, and an accused node was listed as unchecked.

**Cause.** The log had readers of its own for flags and marks, and checked the unit by the median of dark rows too.

**Fix.** Flags and readings go through the profiles' reader of numbers and gaps. In a flag's gap the converter may be at that limit. The unit is checked on live rows.

**Test.** tests/tools/screen/test_loggers.py.
