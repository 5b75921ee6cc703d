# A host that restarted after the end forgot its vote

A model that read the code suspected it, and I reproduced it on three hosts. Host 2 fell silent, and host 0 said `held` with the vote of host 1. Host 1 was killed before it was released, and given its command again. It stood in for host 0 together with host 2, and said `broken`.

**Cause.** A vote is kept only in memory.

**Fix.** A host is asked for its vote only once it has ended, and its part's file already says so. One that comes back with that mark now backs no stand-in, just like one that had left. Saving the vote itself would have changed that file's format.

**Cost.** If host 0 is dead, a host that restarts after its last round does not count toward a stand-in's majority. `gather --hosts` gives the verdict then.

**What failed.** A model that tested this restarted host 1 of five, and got no verdict at all. Host 1 was first in line, and gave up for lack of its own vote before it had asked the three others. It now asks them, and leaves out only its own. A row of `test_host_0_and_a_stand_in_never_both_win_the_vote` shows that.

**What stays, by the code only.** A host that voted for a stand-in can back host 0 after a restart. Refusing that would leave every run inconclusive that host 0 collects later without one lost host. It matters only if none of the hosts that host 0 reaches has a copy of the log with the break. A disk from before the end lacks the mark too.

**Test.** `test_a_host_that_restarts_after_its_vote_lets_none_stand_in`.
