# A plug-in's `rule` that read `setpoint_before` made all honest nodes isolate each other

A model that worked on plug-ins found it. The sender called `rule` before that field was filled in, and each receiver after.

The field is now filled in first, and both ends call `rule` through one function that hides the results and the gate. A subclass of `Average` that screens has the same flaw, as that rule has state, and is refused at its start.
The tests are `test_a_rule_sees_the_same_message_at_both_ends` and `test_a_baseline_whose_rule_has_state_may_not_screen`.
