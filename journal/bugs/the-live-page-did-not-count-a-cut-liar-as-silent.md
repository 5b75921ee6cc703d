# The live page did not count a hijacked node that nobody hears as silent

Found by a model that tested the connectors. Its tile said "1 unnoticed", and the header "silent 0".

**Cause.** The dot for a hijack took the place of the one for silence.

**Fix.** It is drawn only for a node that is running and heard.

**Test.** `tests/tools/watch/test_watch_fleet.py::test_a_hijacked_node_that_nobody_hears_is_silent`.
