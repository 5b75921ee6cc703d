# Host 0 never printed a verdict that the ledger had

A model that reviewed the design found it. It killed a host just after its islands had ended. Host 0 entered the verdict, and then ran for ever and ignored SIGTERM.

The news holds back a live writer's last segment until a later one or a fence confirms it. Nobody fences after the verdict, and host 0 waited for that segment without a bound.

A segment that the ledger names is now read. The last news also ends when no log gives more.

The tests are `test_the_last_segment_of_a_host_that_died_after_its_end_is_told` and `test_a_log_that_gives_no_more_does_not_hold_up_the_verdict`.
