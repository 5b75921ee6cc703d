# `screen` accused ideal sensors in a run's own export

Found by a model that tested 8f5c3ec1. With no noise and no errors, healthy nodes failed in every sample.

**Cause.** The records are rounded in binary steps, which no last digit shows, and an ideal data sheet leaves no room.

**Fix.** A sensor with less noise than that step is given the records' resolution.

**Test.** `test_ideal_sensors_pass_in_a_runs_own_readings`.
