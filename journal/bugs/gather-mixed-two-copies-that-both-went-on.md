# `gather` mixed two copies that both went on

A model that tested backups found it. It resumed a run and a copy of it, with other orders, and gathered the two. The run's own ledger was overwritten, and the verdict had false isolations.

`gather` took the longest ledger, and did not check that the others were its beginning. It now compares the digest of each folder's ledger, and of the last segment of each of its logs, and refuses before it writes anything.

That costs a pass over each writer's last log file. The test is `test_two_copies_that_both_went_on_are_never_taken_for_one_run`.
