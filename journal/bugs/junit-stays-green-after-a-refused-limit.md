# A job that was refused for `ulimit -v` left an earlier green JUnit file

Found by a model that tested the connectors. It was a regression of that check.

**Cause.** The file was spoiled in two places, and the check came between them.

**Fix.** It is spoiled before the command is parsed.

**Test.** `tests/firmware/test_gate.py::test_a_job_that_is_refused_its_memory_leaves_no_green_file`.
