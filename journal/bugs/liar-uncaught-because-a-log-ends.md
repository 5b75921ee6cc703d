# A liar counted as `uncaught` because a neighbor's log ended with its host

A model that ran faults on real machines saw it twice. The other neighbors isolated the liar within 2 rounds, and `caught` held.

A neighbor that never isolated a liar counted against it if it was in reach for one round.

It no longer counts if it is gone for good before its time is up, as one that is hijacked by then never did. The test is
`test_a_neighbor_whose_log_ends_with_its_host_leaves_no_liar_uncaught` in `tests/judge/test_duties.py`.
