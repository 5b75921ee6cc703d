# The page of a cut-off host showed a break that was then lost

A model that tested the core cut host 0 off under `--watch`. The page showed a broken promise and an isolation, which the terminal and the feed held back. The host then lost its disk, and the run was `held`.

**Cause.** [News waits for a backup](an-announced-isolation-was-lost-with-its-host.md), but the page reads the segments themselves.

**Mend.** Each segment already says how many rounds a backup had confirmed. On several hosts, the page now holds each host's marks and breaks until then. Those of a host's last rounds come with the verdict.
Sending the page only backed-up segments would be less code, but would freeze its charts for as long as a host has no backup.

My first form let a host's next start release what had been lost with its disk, as a model that tested it found. A start now drops what lies beyond the log that it has found.

**Cost.** On several hosts, marks and breaks come one segment later, a quarter of a second. The charts and the buses that pass a limit are readings, and are still shown at once.

**Test.** `test_a_hosts_breaks_and_marks_wait_for_its_backup_or_the_verdict`.
