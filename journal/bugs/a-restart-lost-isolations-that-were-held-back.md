# A restart lost the isolations that a host had not yet passed on

A model that tested several hosts cut one off, let it isolate a liar, and killed it 7 s later. It rejoined on its own disk. The tables had four isolations, and no feed or terminal ever told them. The same happened if host 0 was away.

**Cause.** News was only in memory, and since [it waits for a backup](an-announced-isolation-was-lost-with-its-host.md) it can be of any age.

**Mend.** A host logs its isolations as news too. At a restart it passes all of them on again once its backup has the log, and host 0 tells each only once. A mark of how far host 0 had heard was weighed, but that too can be lost, or host 0 with it.

A model that tested this found a third form, with no restart. A host whose rounds ended during a cut freed its news only after the verdict. So before the verdict, host 0 also tells each logged isolation that it has not heard of. `test_host_0_tells_the_isolations_of_a_host_that_ended_without_a_backup` shows that.

**Marks and faults** were at first left out. On several hosts they are now logged and told again in the same way. A late mark would undo a newer one for a reader, so an earlier start's news goes ahead of the new start's.
Working them out again from the notes would save those bytes. But host 0 has only the outlines of the other logs when it gives the verdict, and a restart would have to unpack its whole log.

**Test.** `test_isolations_that_were_held_back_are_told_once_after_a_restart`.
