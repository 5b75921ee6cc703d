# An FMU was never terminated, and was called after a fatal status

Found by a model that tested 8f5c3ec1. Its own result files and last checks were skipped.

**Cause.** One finalizer freed the instance, whatever had happened.

**Fix.** Both engines end the plant after its last round, and a live run waits for that as for a round. A failure there ends the run with 3. After `fmi2Fatal` the process is ended without another call.

**Test.** The first three tests in tests/plant/test_plant_fmi_rules.py.

**A unit that hangs there** ended a live run with 3 after 60 s, and a virtual one after 600 s, each naming the plant. That is the limit of a start, and a unit may have large result files to write, so it stays. The manual lacked it. The virtual verdict says that the run stopped after 0 of its 30 rounds, as that worker is killed.
