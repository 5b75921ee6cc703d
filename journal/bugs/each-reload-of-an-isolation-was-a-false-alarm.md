# Each reload of a false isolation was a new false alarm

A model that tested 0.4.0 left this as a lead: 7 alarms after 6 restarts. So restarts made a detector look worse than it was.

**Cause.** Every `hijacked` row counted, and a node writes one for each isolation that it finds on its disk.

**Fix.** At first, only a life's first word on a node that it had already isolated falsely was left out. That missed an isolation that comes back from a neighbor after an empty disk. Now a pair counts once until either is reinstated. The second checker made the same mistake, and is mended too.

**Test.** `test_a_false_isolation_that_is_reloaded_is_no_new_alarm`.
