# In a scenario with many events, an injected event began after its recorded round

A model that tested live runs found it. The round was fixed first. Building the order then split the whole scenario by island, which outlasted the lead, and the clock had been read before that work.

An order is now built from the changed events alone. Checks that use up half of the lead are repeated for a later round. What is late all the same is recorded as late: see [Injected events](../injected-events.md).
The test is `test_late_orders_are_recorded_when_they_were_obeyed`.
