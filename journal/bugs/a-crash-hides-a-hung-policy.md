# A crash, a pause, a host's failure or the end hid a live policy's hang

**Mended, but for a hang that has lasted under 10 rounds when its node is gone.** No rule can find that one.

A model that tested the live engine saw it. A policy that never returned from round 295 gave status 0 if its node crashed in round 300, or the run ended in round 303.
So short a gap is no fault. [A program](a-crash-hides-a-hung-program.md) that does the same gives 3. Where time waits, a hang leaves no gap at all for a second, and a host that failed in that second hid it too.

**The fix** moves no event, and counts only the controller's own time, so a wait for a core is never a hang.

- Where time waits, the plant process logs `Unfinished` as soon as a user's code has had 10 rounds' length for one round, or any controller has spent its budget. It logs `Finished` when that round ends.
  The first without the second is a hang, whatever ended the node: its island is inconclusive, and the verdict names it.
  So a round that would have ended later is called a hang too. In strict time, its gap would have left the island inconclusive as well.
- At the run's end, the fork server waits for each controller that is still inside a round. It logs `Unfinished` if its own time there passes the round's length by 1 s.

The first attempt made a hang a failure of the run, as a program's is. That took the verdict from the other islands, which a longer hang does not.
The second had the fork server log each death inside a round. But no process outlives its host, so the fact must be logged while it lasts.

The built-in controller gets no `Unfinished` before its budget is spent. Seen from another core, time that a hypervisor steals counts as CPU time, and 100 ms of that are common on rented machines.

**What no rule can find.** `test_two_worlds_differ_only_after_their_node_is_gone` runs two policies that sleep for two rounds, in strict time and in time that waits. One would then return, and a third run shows that it holds. The other never would.
Both are killed at that point, so they have done just the same, and both runs give 0. A program's wait can outlive its node, but a policy dies with it.
A host that fails also takes its log's last moments with it, and with them an `Unfinished` that was no older.

**Not built:**

- Blaming whoever is inside a round at the signal, or has been for over a round. That blames sound policies.
- Letting the process live on, cut off, to see whether it returns. A crash would no longer be a SIGKILL, and the old process would hold the store and the socket beside its successor.
- Waking a node that is paused for good once the run is over. It would log a round, and might write its store, after the event that stopped it.

The other tests are in `test_live_hangs.py`, and `test_a_policy_that_hangs_in_the_last_rounds_fails_the_run` with the two after it.
