# A slow disk excuses a wrong held setpoint for good

**Mended in 0.5.0,** by the limit of three syncs that the text below had not tried. It counts the rounds that the node ran since its disk last changed.

A model that reviewed 0.4.0 listed the exception, and I wrote a controller against it. Once its disk has refused a write, it offers no other. Cut off, it holds a setpoint that is not on its disk, and the verdict is `held`.

**Cause.** `hold` waits for a disk that has never taken a setpoint, or that kept an overtaken write. It does so for as long as the disk has any fault.
[The two worlds](committed-differs-from-the-store-during-a-hold.md) force that only for a full disk. One that is merely slow takes the write.

**Open.** I ended the exception once the node had run for 120 rounds in a row on a disk that can commit, which allows two syncs. That found the flaw, and changed no verdict in 1,500 runs with a disk that is slow and full by turns.
But my runs never had both faults at once. A model that tested the change did, and the stock controller newly broke `hold` in 8 of 1,658 runs.
A slow disk also refuses late, so a node can need three syncs: the refused write, one that is out as it freezes, and the overwrite. The change is undone. A limit of three syncs was not tried.

No policy or program can have this flaw, since none decides what is committed.

The expected failure is `test_a_disk_that_is_only_slow_by_then_is_no_excuse`. `test_a_first_commit_may_take_three_syncs_after_a_full_disk` keeps the tester's case.
