# The advised slowdown scatters for a policy that is slow in `judge`

CI found it. `test_hosts_on_one_machine_leave_room_for_each_other` got an advice of 1.4, where its policy's work alone should take 1.44. That run had missed 40% of its rounds.

**Cause,** by reading and by the comparison below. The advice comes from [the cost of real rounds](the-slowdown-left-out-a-slow-policy.md). `judge` is called for each new message, so a run that misses rounds has cheap ones and dear ones, and a skipped round counts as the one before it.

| where the same work is done | runs | advice |
|---|---|---|
| 0.3 ms in `judge`, for each of three neighbors | 96 | 1.3 to 3.9, twice under 1.44 |
| 0.9 ms in `prepare`, once in each round | 96 | 1.7 to 3.4 |

**The test** is about the room that hosts leave for each other, and took its policy's cost for fixed. It now does the same work in `prepare`, with the same limit. Without the other host's share in the advice, the old form failed in 13 of 16 runs, and the new one in 11. A model that reviewed it found it as strict, and that on a busy machine neither form notices that fault.

**Wrong guess.** [An earlier mend of this test](two-live-tests-passed-by-a-hair.md) said that the policy takes 1.44 on any processor. That held only while the warm-up ran it.

**Mend.** A controller times its inbox apart from the rest of its round, and counts the messages that its policy was asked about. The cost is that rest, plus one judged message for each neighbor. So it no longer depends on how many a run got.
Counting datagrams would not do: those of a neighbor that is joining are not judged, and a run that misses rounds has many.

**Test.** `test_a_rounds_cost_is_that_with_all_messages_however_many_a_run_got` has no clock.
