# Only an island's last absence counted

A model that checked the release killed a host, brought it back for 2 s much later, and killed it for good. Its island had run 413 of 2,400 rounds, and the run was `held`. Without that brief return it was inconclusive. 0.4.0 does the same.

**Cause.** The judge took all rounds before the last outage as run.

**Mend.** It takes off the earlier outages, as it already did for a rig, and as the manual says.

**Test.** `test_its_earlier_absences_count_too`.

A host that is back before the last 20 rounds still leaves its island conclusive, however long it was away, unless it missed a whole hijack. The verdict lists the rounds that it could not judge.
