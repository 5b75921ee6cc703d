# Host 0 exited before the parts that it had started

**Seen.** On crowded cores, the test of Ctrl-C on host 0 found the other host's part still running after the command had ended. A script that goes on at once could meet that part's ports, or its last write.

**Cause.** Host 0 was meant to wait for its parts once the run had a verdict. But it noted that only when it tended them, and the launcher's loop ends at the verdict, before it tends again. So it never waited, and the parts won the race by about 0.1 s.

**Mend.** Host 0 asks the ledger as it exits, and waits for up to 10 s. It kills no part then: if it has failed to make the folder, one of them is standing in.
The test's part now takes 2.5 s to exit, which failed before the mend.

**The same, at a refusal.** A host 0 that the others refused had read their ledger, so it took the run for begun and let its parts go. If one had made its folder by then, host 0 found `--out` in use, and left its own files there. The next try with that `--out` was then refused. It now waits in this case too, and a case of the test of a second run forces that order.
