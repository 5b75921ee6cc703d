# A rig that refused every setpoint gave status 0

Found by a model that tested the connectors. It answered each read, and each write with a Modbus exception. One that ignored its writes gave 3.

**Cause.** Each failed exchange restarted the time for which a setpoint may read back wrong.

**Fix.** A refused write after a good read does not. A lost one still does, as two of those in a row are a fault of the network.

**Cost.** A rig that refuses writes for `timeout_s` now ends the run.

**Test.** `tests/firmware/test_rig_loan.py::test_a_rig_that_refuses_every_write_passes_no_run`.
