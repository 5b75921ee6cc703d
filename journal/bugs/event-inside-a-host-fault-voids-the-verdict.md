# A short injected event that a frozen host missed made the whole run inconclusive

A model that tested the hosts injected a hijack of 100 rounds for a host that was frozen for 500. The run gave status 3, as the event "never hit".

An event whose order came after its end was dropped without a trace. The judge accepts a missing event only under a fault that loses records.

The host's log shows that it ran without the order, so that is now a measured fault: a `silence` with no peer. It excuses nothing but the missing event, and a gate still fails for that.
The other ends of such a `cut` or `link` had carried it out unrecorded, and now have their `silence` too.
The tests are `test_an_event_that_came_when_it_was_over_is_a_measured_fault` and `..._tests_and_excuses_nothing`.
