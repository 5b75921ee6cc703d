# Old versions of NumPy and PyArrow were accepted, and crashed after the work was done

Found by a model that tested the connectors. NumPy 1.26 lacks `trapezoid`, and PyArrow 14 page checksums.

**Cause.** No library had a lower bound, and CI ran only the newest.

**Fix.** Each has one. They are versions that were tried, not the oldest that could work.

**Test.** `.ci/run` installs the bounds that `.ci/oldest` prints, and runs the tests on them.
`tests/cli/test_api.py::test_each_dependency_has_a_lower_bound` keeps a new one from going without.
