# A host that was lost for good passed its islands as tested

Its loss counted as a crash of its nodes, which excuses all that follows. So a faulty policy gave `held` and status 0, with 90% of its island's rounds missing and its hijack never run.

Calling every such run inconclusive would break what 0.3.0 promised: that a host which dies leaves the verdict standing. A host that is destroyed late in a run, after all its events, has tested what was asked.
So [the rule](../../docs/verify.md#a-host-that-stays-away) asks whether the island had most of its rounds and all of its events.

My first version had no least length, and called a run inconclusive that was stopped a second after one of its hosts. It also blamed a host that had obeyed a `stop` which the others heard late. `run.json` now says so of that host.

That left two cases with status 0 and a note: a hijack of a node whose host is lost while its island runs on elsewhere, and one that falls wholly into an outage, if the host returns and another hijack lied.
Both came from asking about whole islands and whole runs. The judge now asks of each hijacked node whether it has a lie on record, and if not, whether a measured fault took its chances. That made a field of the islands' outcomes and a rule of the fleet needless.
It costs availability: a run whose host fails across one of many hijacks now gives 3.

The tests are in `test_judge_lost_islands.py`.
