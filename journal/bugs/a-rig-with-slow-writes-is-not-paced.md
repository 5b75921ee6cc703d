# A rig whose writes are much slower than its reads gets too small a slowdown

**Open.** Found by a model that tested the fixes. With writes of 100 ms the run chose real time, and most writes counted as a lost rig. No verdict was wrong, and a note asked for a larger `--slowdown`.

**Cause.** The run times reads in place of the writes.

**Not tried.** To time a write it would have to write to real converters before the checks that can still refuse the run with status 2, which promises that nothing was written. The manual had claimed more, and now says what is timed.
`tests/firmware/test_rig_loan.py::test_a_rig_that_is_too_slow_for_a_fixed_pace_passes_no_run` shows the note and the status. `test_a_rig_with_slow_writes_sets_the_pace` is expected to fail.
