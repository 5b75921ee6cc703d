# A cut between two hosts of a spread island lost rows

A model that tested 0.5.0 dropped all packets between an owner and one helper. The run lost 24 s of that helper's rows, and was inconclusive. Other checks had seen replays differ and events fall out after a helper had failed, and an order not run in strict time.

The owner counted rounds without a silent helper's records.

[Those rounds now run again.](../a-round-needs-all-its-helpers.md)

The tests are `test_a_helper_that_only_its_owner_cannot_reach_is_left_out`, `test_a_run_does_not_end_without_the_last_rounds_of_a_lost_helper`, `test_a_helper_that_has_run_past_an_order_runs_those_rounds_again` and `test_a_run_replays_though_a_helper_was_lost_with_its_last_rounds`.
