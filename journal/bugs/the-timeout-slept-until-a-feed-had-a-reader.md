# `--timeout` never fired while a feed's pipe had no reader

Found by a model that tested the connectors. 0.4.0 does the same.

**Cause.** The pipe was opened before the timer was set.

**Fix.** That wait gets the timeout too. The run has all of its own afterwards, so a reader that comes late takes no time from it.

**Test.** `tests/cli/test_stalled_feed.py::test_the_timeout_ends_the_wait_for_a_reader_that_never_comes`.
