# After a killed `gather` and a rejoin, the next `gather` put stale stores over the live ones

A model that tested the operator's tools found it. `gather` was interrupted while it moved its draft in. Host 0 rejoined, isolated a liar and died again. The next `gather` took all 20 isolation records with it.

It finished the waiting draft without a look at what it replaced. Now a draft that is taken up again replaces no later store, unless a replaced host wrote that while it ran on. The gathering that follows treats that store as any other that has changed since a sealing.
Having the rejoin finish the draft would not have saved a folder that is in this state already.

The test is `test_a_kill_at_any_step_costs_no_store_that_a_rejoin_writes_afterwards`. It costs one reading of the stores, after a kill.
