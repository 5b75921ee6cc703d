# A crash or a pause hides a live program's hang

**Open.** A model that tested the fixes saw it. A program that hangs up to 10 rounds before its node crashes, or pauses for good, gives status 0. The virtual engine gives 3.
The signal comes before `timeout_s` is over, and so short a gap is no fault. A longer gap gives 3.

The attempt: a node with a program got its signal only once it had finished the round before the event. That noticed each such hang, but a tester found three new faults within the hour:

- A node that got ready during its pause was never woken.
- After a slow answer, the kill came just as the node sent its next messages. About 1 such crash in 100 was dated too early, and broke `stale`.
- A slow answer could shrink a short pause to nothing.

The first two can be mended. But any wait moves an event for a program that is only slow, which is far more common than such a hang, so the attempt was undone.

The test is `test_so_is_one_that_hangs_just_before_a_crash_or_a_pause`, which is expected to fail.
