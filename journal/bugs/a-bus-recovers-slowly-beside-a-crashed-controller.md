# A bus recovered too slowly from a great step beside a crashed controller

A model that read the tests saw that one of them filtered out a break of `safe`. It needed no liar and no order: with one controller of five down, a load stepped up 6.5 times,
and its bus was under 0.95 for 23 rounds where 20 are allowed.

It was mended with [the repeated steps](repeated-heavy-steps-break-safe.md): the urge now acts sooner while a bus is at a limit.

The test is `test_a_bus_recovers_in_time_from_a_great_step_beside_a_crashed_controller`. The test with the filter now bounds those rounds too.
