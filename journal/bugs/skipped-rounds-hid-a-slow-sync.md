# A few skipped rounds hid a slow sync, and `caught` was falsely broken

Found by a model that tested live runs on a slow disk. In strict time, a neighbor's real sync took 23 rounds, in which it had three gaps of 8. No `slow_sync` was recorded, so its isolation counted as late.

**Cause.** The controller counted only the rounds that it ran during the call. That dated from a Python thread, which slow code could keep from finishing.

**Fix.** Every round counts through which the call is seen to last. A gap of over 10 rounds still counts as one, since a pause stops the thread too.

**Test.** `tests/engine/live/test_live_parts.py::test_a_sync_is_slow_by_the_rounds_that_pass_outside_a_pause`.

**What failed.** My first fix also timed the rounds without a call, if one ended between the loop's two looks at it. That recorded a `slow_sync` on a sound disk.

**What may be left.** A call that ends inside the skipped rounds still counts only as far as it was seen. A reader of the fix noticed that, and did not reproduce it.
