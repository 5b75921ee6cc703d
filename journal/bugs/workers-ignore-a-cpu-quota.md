# The number of workers ignored a CPU quota

Known since the first release. A container with two cores' time on a large machine forked a worker for each of the machine's cores.

**Cause.** Only the live engine read the control group.

**Fix.** Both use `cgroups.cores`.

**Test.** `tests/engine/live/test_live_parts.py::test_a_cpu_quota_counts`.
