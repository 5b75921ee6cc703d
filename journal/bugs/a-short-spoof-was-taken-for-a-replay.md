# Without noise, a spoof of one round was isolated as a replay

A model that tested [the proof against a replay that quotes nobody](a-replay-that-quotes-nobody-got-away.md) found it, before any release. False readings alone must make no node `hijacked`.

A node at rest with exact sensors repeats itself to the bit. So its first true message after the spoof was both a repeat and a break with its last, which that proof took for a replay.
A message that quotes somebody must now be a repeat in the sense that the older proofs use, which allows for rest.

I first asked that of every message. Then one neighbor with stepped sensors missed the replay of a first message after a restart.

The test is `test_the_end_of_a_spoof_at_rest_is_no_replay`.
