# Thinning turned `stale` from `not_exercised` into `held`

A model that tested 0.4.0 saw a gate on `stale` pass only with `--disk-budget`.

The check took any measured fault for a test of the promise, and thinned spans are listed among those. It now leaves them out.
That alone did not mend it: in thinned rounds each link also counts as one that may lose messages. Those rounds are now left out too.

The test is `test_thinned_rounds_put_no_promise_to_the_test`.
