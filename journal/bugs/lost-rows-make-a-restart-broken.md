# A log with a hole made a sound restart `broken`

A model that tested the operator's tools found two ways. The segment with a node's restart was lost, and it was said to have lost an isolation. And a guest gathered without the plant's log, so a restart seemed to begin from a wrong setpoint.

The judge took the first row that it had for the node's first. It now judges no restart whose row comes after a hole in that log.
And rows that are gone for good now cast doubt on their island's later failures, as any other gap does. An unsafe grid, or a false, unsynced or lost isolation, is still `broken`.

Gathering random parts of four real runs' logs showed two more. A restart was judged although only a lost log had its sample. And a store from a start whose log was lost was taken for the old disk's, and so lacked its isolations. Neither is judged now.
That left out [a start of under 2 s, or one that no other host heard](a-restart-with-no-log-made-sound-stores-broken.md).

The tests are `test_a_restart_whose_first_rows_are_lost_proves_nothing`, `test_a_lost_log_may_explain_a_later_failure`,
`test_a_restart_may_begin_from_a_sample_of_a_plant_whose_log_is_lost` and `test_a_store_from_rounds_whose_log_is_lost_may_be_of_another_disk`.
The cost is that a true failure after such a loss is inconclusive, and named as a doubt.
