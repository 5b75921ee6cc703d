# A rig that read its setpoints back rounded was never steered

Found by a model that tested the clients and connectors afresh. The controllers made one move and waited for good, and the verdict blamed them. A rig
that ignored its writes gave the same.

**Cause.** A controller steers only once it sees its own setpoint, and the driver showed that only for the very words that it had written.

**Fix.** A setpoint counts as followed if it reads back within `sensors.resolution_v`. One that does not for `timeout_s` ends the run with status 3
and the likely causes.

**What failed.** At first only the newest setpoint counted. A model that tested the fix ended a sound run with a setpoint that moved in every round, and a
read-back 30 ms late. Any setpoint of the last `timeout_s` now counts as kept.

**Test.** `tests/firmware/test_rig.py`: `test_a_rig_that_rounds_its_setpoints_is_steered`, `test_a_rig_that_ignores_its_setpoints_is_named`.
