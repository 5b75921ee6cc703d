# A few skipped rounds hid a slow sync, and `caught` was falsely broken

Found by a model that tested live runs on a slow disk. In strict time, a neighbor's real sync took 23 rounds, in which it had three gaps of 8. No `slow_sync` was recorded, so its isolation counted as late.

**Cause.** The controller counted only the rounds that it ran during the call. That dated from a Python thread, which slow code could keep from finishing.

**Fix.** A call is recorded from the round in which it was handed to the thread to the one in which the thread saw it end, however late the controller looks.
A pause stops the thread too. So the gatherer takes off the rounds of a `pause` event or a `skipped` fault, and lists the call if over 5 are left.

**Tests.** `tests/engine/live/test_sync_timer.py`, and `tests/engine/live/test_live_measured_faults.py::test_only_a_pause_that_the_judge_is_told_of_is_taken_off_a_sync`.

**What failed.** The first fix counted the rounds through which the controller saw the call last, and took any gap of over 10 for a pause. A call that ended inside a gap still counted only as far as it had been seen.
Before that I had timed up to the next look, which recorded a `slow_sync` on a sound disk.

**What is left.** A stop of up to 10 rounds is no pause, so a call that it meets is listed, though the disk may be sound. The thread reads the same times in both worlds, and the commit is as late. [A later mend](a-short-stop-made-a-sound-disk-slow.md) takes such a stop off.
