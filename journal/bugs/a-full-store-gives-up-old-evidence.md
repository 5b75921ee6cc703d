# A full store gives up the evidence of old, reinstated isolations

**Open.** It was a known issue, and no fix was tried. After some hundreds of hijacks and reinstatements a store has fewer than 256 spare pages, and overwrites its oldest void records. `explain` then says so, and cannot prove those isolations again.

No isolation that is in force is ever given up. Without the limit, a restart would read and check an ever longer store, and in the end miss its first rounds.
A real fix is a second file that takes each record before it is given up, with its own place in the logs, the backups and the manifest.

`test_a_full_store_keeps_the_evidence_of_retired_notices` is the expected failure.
