# The JUnit file failed a bound that the gate left open

Found by a model that tested 8f5c3ec1. A thinned run gave status 3, and a file with one failure and no error.

**Cause.** An expectation had two states, so the gate and the file each guessed the third.

**Fix.** `met` is null where the records cannot settle it. The gate's status, the file, the terminal and the page read that.

**Test.** `test_a_bound_that_thinning_left_open_is_inconclusive_everywhere`.
