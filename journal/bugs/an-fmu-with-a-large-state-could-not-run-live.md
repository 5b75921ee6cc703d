# An FMU with a state of over 1 MiB could not run live

Found by a model that tested 8f5c3ec1. The run ended in round 0, and blamed a `snapshot` that the user never wrote.

**Cause.** The state was handed on whatever its size.

**Fix.** Such a unit gives no snapshots, like one that cannot serialize. If a plant gave some and then gives none, the run notes the round to which a restart would take it back.

**Test.** `test_a_state_too_large_for_a_snapshot_runs_live`.
