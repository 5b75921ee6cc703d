# A failed FMU never said why

Found by a model that tested 8f5c3ec1. An exception in a PythonFMU showed only as `status 4 (fatal)`.

**Cause.** Logging was off.

**Fix.** It is on, and the error has the last messages of the call that failed.

**Test.** `test_a_failure_shows_the_units_words_and_a_fatal_one_is_its_last_call`.

**What failed.** The first try asked only for the `logStatus` categories, to spare a talkative unit's time. PythonFMU's message then stayed away.
