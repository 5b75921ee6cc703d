# A host that was lost for good passed its islands as tested

Its loss counted as a crash of its nodes, which excuses all that follows. So a faulty policy gave `held` and status 0, with 90% of its island's rounds missing and its hijack never run.

Calling every such run inconclusive would break what 0.3.0 promised: that a host which dies leaves the verdict standing. A host that is destroyed late in a run, after all its events, has tested what was asked.
So [the rule](../../docs/verify.md#a-host-that-stays-away) asks whether the island had most of its rounds and all of its events.

My first version had no least length, and called a run inconclusive that was stopped a second after one of its hosts. It also blamed a host that had obeyed a `stop` which the others heard late. `run.json` now says so of that host.

What still gives 0, with a note: a hijack of a node whose host is lost while its island runs on elsewhere, and one that falls wholly into an outage, if the host returns and another hijack lied. A gate fails for both.

The tests are in `test_judge_lost_islands.py`, with an expected failure for the first of those.
