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

Status 3 for both is no way out. `test_a_run_is_held_unless_a_policy_hung_as_its_node_was_lost` kills a node, or its whole host, at the first line of a round. In one world the policy is prompt, and in the other it would never have returned.
A rule that gave the second 3 would take the verdict from a sound run with a plain kill, and from every run of a user's policy in which a host fails. The hung worlds are its expected failures.
Between 1 and 10 rounds the choice is between two errors: a policy may take that long and still hold, so 3 there would cost a sound run its verdict.

**Two ways in which more than those 10 rounds were hidden** were found by a model that read the code, and are mended.

- In strict time, a hang of up to 20 rounds passed. A kill or a host's failure was dated up to 10 rounds back, to its node's last row, and the rest of the gap got the usual 10. A gap of over 10 rounds now moves no failure back. The test is `test_a_kill_takes_no_rounds_off_a_hang_in_strict_time`: 14 rounds gave status 0.
- `Unfinished` waited for the log's next segment, up to 0.25 s, and a host that failed meanwhile took it along. It now ends a segment as soon as the launcher sees it, which looks every 50 ms. The test is `test_word_of_a_hang_leaves_its_host_at_once`. A host whose launcher stalls before it dies still [loses its last moments](rows-die-with-a-host-and-the-run-holds.md).

**The verdict's note at first named only a node that was gone for good.** In strict time a `crash` with a restart hides such a hang just as well, and that run was `held` in silence. The note now names those crashes too.

**Not built:**

- Blaming whoever is inside a round at the signal, or has been for over a round. That blames sound policies.
- Letting the process live on, cut off, to see whether it returns. A crash would no longer be a SIGKILL, and the old process would hold the store and the socket beside its successor.
- Waking a node that is paused for good once the run is over. It would log a round, and might write its store, after the event that stopped it.

The other tests are in `test_live_hangs.py`, and `test_a_policy_that_hangs_in_the_last_rounds_fails_the_run` with the two after it.
