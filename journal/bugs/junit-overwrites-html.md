# `--junit` overwrote any file that began with `<`

Found by a model that tested the connectors. It replaced a run's own report.

**Cause.** It looked at one byte.

**Fix.** The file's root element must be `testsuites` or `testsuite`.

**Test.** `tests/firmware/test_gate.py::test_no_file_but_a_junit_file_is_replaced`.
