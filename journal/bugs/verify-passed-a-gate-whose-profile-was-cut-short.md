# `verify` and `gate` passed an open-ended run whose own gate had failed

A model that tested 0.4.0 stopped an open-ended gate before the last row of its profile. `run` gave 4, and the other two 0. With a profile that had not begun, `verify` also gave every energy 3,600 times too small.

The folder's scenario gets the rounds that were run, lengthened for events but not for profiles. Reading it drops later rows, and with the last of them the profile's `compress`.

Now it reaches each profile's first row, and for a gate its last. A repeat of that scenario is as much longer.
The test is `test_a_stopped_run_keeps_the_rows_of_a_profile_that_its_verdict_needs`.
