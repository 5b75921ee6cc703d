# `--timeout` did not stop a slow or hung program on the virtual engine

Found by a model that tested the connectors. A timeout of 4 s was still running after 25 s, with no JUnit file. A slow plug-in overran too, and an
answer that came byte by byte outlasted `timeout_s`.

**Cause.** The flag was read once in 100 rounds, only plug-ins ran under the supervisor, and that looked only for a node that stood still. Only empty
waits counted toward `timeout_s`.

**Fix.** The flag is read in every round, programs run under the supervisor, and a worker has 1 s for the rest of its round. Every wait counts. A
plug-in's load or start, which had no limit, has 10 minutes.

**Ruled out.** A live program that stops answering in the last 5 rounds gives 0. It has not used up its `timeout_s`, and a gap of up to 10 rounds is
no fault.

**What failed.** A model that tested the fix saw the kill of a slow worker take up to 100 finished rounds with it, and a broken promise among them.
I tried writing the log by the clock, but the first slow round can follow many quick ones. A signal now makes the worker leave its round and log
the rest; it is killed only if native code ignores that.

A second tester saw a plug-in's `except Exception` catch that signal's error and mark honest nodes. It is a `BaseException` now.
That tester also lost the rounds behind a call that was already 2 s old, as the grace counted from the call. It counts from the stop.

**Test.** `tests/firmware/test_gate.py::test_a_timeout_holds_against_slow_code_on_the_virtual_engine`;
`tests/firmware/test_program.py::test_an_answer_that_comes_byte_by_byte_has_no_more_time`.
