# A host that was cut off announced an isolation, and took it along

A model that tested 0.4.0 cut a host off, waited for its isolation, and replaced it on an empty disk. The run was `held`, and said that the hijack never lied.

News waited for the backup for 2 s at most, on the ground that a greater loss is inconclusive. But a loss is known only from heartbeats that others heard. To them, a host that is cut off and later destroyed looks just like one that was destroyed at once. So the verdict cannot be mended without making every destroyed host inconclusive.

The deadline is gone, and broken promises now wait too. The end of a host's rounds used to release everything; now only the end of its command does. By then its log was taken for the verdict, or it exits with 3 and says that it was not. The first try kept silent even then, and an older tester's script showed that the operator was then never told.
The old test for "backed up" was that no segment is under way, which a slow link may never meet. News now waits for its own segment and those before it.

The cost: a host that reaches no other shows no isolations, marks or broken promises until it does, or ends. That includes the survivor of two hosts. At first [`--fail-fast` waited too](fail-fast-waited-for-a-backup.md).
The tester's script waits for the announcement during the cut, so it now stops at that step.

The test is `test_a_host_without_a_backup_announces_no_isolation_until_it_has_one`.
