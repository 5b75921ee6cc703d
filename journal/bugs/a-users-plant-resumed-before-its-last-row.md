# After its host's restart, a user's plant resumed up to 0.1 s before its last row

It was a known issue, from [the design of snapshots](../custom-plants.md#snapshots). A battery got back the charge of up to ten rounds that the tables show as spent.

**Cause.** A snapshot is taken every 0.1 s, and rows are logged in every round.

**Mend.** A segment says of which round each snapshot is. A host that rejoins reads its log back to that round, restores the plant, and steps it through the later rows with their setpoints, which are exact for such a plant. The events are those that it had then.

**Weighed and dropped.** A snapshot in each round could send 100 MB a second through the spool. Holding rows back until their snapshot would lose more rows with a host.

**What stays.** A plant that has stopped giving snapshots goes back to its last, as the run's note says: stepping through all rounds since then could take hours. So does one whose log is of 0.4.0.

**Test.** `test_a_replacement_with_an_empty_disk_has_the_batterys_charge`, whose `Seldom` plant has only the snapshot of round 0, and must come back with the very same charge. It replaces an expected failure that asked for a snapshot in each round.
