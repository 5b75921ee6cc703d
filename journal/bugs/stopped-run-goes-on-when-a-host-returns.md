# `gather` turned a stopped run of 309 rounds into one of 900

A model that tested the hosts found it. A host that was dead during `stop` was started again, and ran on alone. A run went as far as its furthest log.

A host that obeys an order to end now says so in its last segment, and that round ends the run. At first any one host was enough, which was [a worse bug](gather-cuts-a-judged-run-at-a-failed-stop.md). Later rows, notes, events and starts do not count. For logs of 0.2.0, the end `asked` says the same.

The test is `test_a_stopped_run_ends_there_whatever_a_host_that_missed_the_order_does`. Nothing can tell the returning host itself, so it still runs on.
