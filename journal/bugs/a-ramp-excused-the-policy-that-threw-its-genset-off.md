# A ramp excused the policy that threw its genset off

A model that tested grids found it. A policy dropped a genset's setpoint once, a line tripped while the genset climbed back, and `safe` held with "Equal shares would have tripped it too". The load flow took the ceiling that the plant had recorded, which is one step above wherever the controllers have put the genset.

The judge now works out [what a sound controller would have had in hand](../causes-rest-on-the-scenario.md). An empty battery had the same flaw, which I found by looking for it.

The tests are `test_a_trip_that_a_policy_caused_has_no_cause` and `test_a_battery_that_a_policy_emptied_early_is_no_cause`.
