# An injected crash or pause that never reached its host made the run inconclusive

A model that tested the hosts found it, behind a cut that outlasted the run. Only the other kinds of event left a `silence` when their order came too late. A crash with no step was dropped, so the judge missed an event.

It now leaves the same fault, if its host had not obeyed the order in time. The test is `test_a_crash_whose_order_never_came_is_accounted_for`.
