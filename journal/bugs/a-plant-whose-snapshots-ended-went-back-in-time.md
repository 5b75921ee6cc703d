# A plant whose snapshots had ended went back in time

A model that tested connectors resumed a plant whose `snapshot()` had begun to return `None`. It lost 200 steps, never reached its sag, and the run held.

**Cause.** The log kept the old snapshot, but dropped the rounds since.

**Fix.** It keeps them, and the plant runs them all again. Until the next snapshot they take 8 bytes of memory for each controller and round.

**Test.** `tests/engine/live/test_live_exact_resume.py`
