# A second run was let in after a keeper was killed, or was told the wrong cause

Leads from a model that tested the connectors. With a server for one client, the second run was told "cannot read".

**Cause.** Only the keeper held the reservation, and the first reading came before it.

**Fix.** The launcher holds one of its own, which a forked child closes. The first reading is made under both.

**Cost.** None.

**Test.** `tests/firmware/test_rig_loan.py::test_a_rig_stays_reserved_while_the_launcher_stands_in`, and the test after it.
