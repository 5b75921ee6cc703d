# A bus recovers too slowly from a great step beside a crashed controller

It was mended with [the repeated steps](repeated-heavy-steps-break-safe.md): the urge now acts sooner while a bus is at a limit.
and its bus is under 0.95 for 23 rounds where 20 are allowed. With all five running it holds. No mend was tried.

The xfail is `test_a_bus_recovers_in_time_from_a_great_step_beside_a_crashed_controller`. The test with the filter now bounds those rounds too.
