# Ctrl-C during a failing restore gave status 0 and a green JUnit file

Found by a model that tested the connectors. The rig fell silent near the end, and Ctrl-C or `--timeout` came in the 10 s of trying. Nothing was
printed in time.

**Cause.** The interrupt skipped the check of the keeper's status, and was then dropped because the verdict was whole. The keeper left the telling to
a launcher that was alive.

**Fix.** The loan is the outermost block of a run, and signals only set a flag inside it. The keeper always prints what is off, so the message may
stand twice.

**Cost.** Ctrl-C does not cut short the making of a rig run's tables.

**Test.** `tests/firmware/test_rig_loan.py::test_no_signal_hides_a_failed_restore`.
