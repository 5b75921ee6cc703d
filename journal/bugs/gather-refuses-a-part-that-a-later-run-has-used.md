# `gather` refused a host's folder that held a later run's part beside the wanted one

A model that tested the fixes to `gather` noted it. A new run renames the old part to `earlier-…`, but its own `host-K` was then refused as of another run.

Such a `host-K` is now passed over, if an `earlier-…` of the wanted run lies beside it. The test is `test_an_earlier_part_is_found_beside_that_of_a_later_run`.
