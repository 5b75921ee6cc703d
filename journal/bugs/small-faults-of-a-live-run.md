# Five small faults of a live run

Models that tested the fixes and the connectors found them.

| fault | fix | test |
|---|---|---|
| A program that hung in the last 10 rounds passed, as the run ended before its `timeout_s`. | The run waits for each program's last answer. | `test_a_program_that_hangs_in_the_last_rounds_is_waited_for` |
| Under `ulimit -v`, a plant of many islands died with no reason shown. It maps 256 MiB for each, and the check was a constant. | The check counts them, and a worker's error is on its first line. | `test_a_plant_of_many_islands_needs_more` |
| A caller that ignored SIGCHLD got a traceback from the fork server. | That resets the signal. | `test_a_caller_that_ignores_sigchld_is_shown_no_error` |
| `agreement` was `not_exercised` and yet judged in 48%, with no node running. | Such rounds do not count. | `test_agreement_is_not_judged_while_a_measured_fault_stops_every_node` |
| Behind a slow way to the plant, the manual called an unsafe grid both inconclusive and `broken`, and the verdict did not name the way. | It is `broken`, as any unsafe grid is, and a note names the way. | `test_it_explains_only_a_grid_that_settles_late` |
