# A full store gave up the evidence of old, reinstated isolations

It was a known issue. After some hundreds of hijacks and reinstatements a store had fewer than 256 spare pages, and overwrote its oldest void records. `explain` could not prove those isolations again.

The limit is there because a restart checks the signature of every record that it is handed. That asks for a bound on what a controller loads, not on what the file holds.
A void record now moves to a page after the first 4,096, with its date, in the commit that lowers the count. Its old page is reused only after that sync.
A controller is handed the first 4,096 pages alone, and every other reader sees all.

The first plan was a second file, with its own place in the logs, the backups and the manifest. In one file, none of those had to change.

The tests are `test_a_full_store_keeps_the_evidence_of_retired_notices` and `test_a_kill_while_retired_notices_move_loses_none`.
The cost: a store can outgrow 16 MiB, by 4 KiB for each record, and a restart still reads the checksums of all its pages. What 0.2.0 gave up stays gone, and `explain` says so.
