# A refused `stop` got through after a partition, and erased a confirmed event and a broken promise

A model that tested the hosts found it. One of three hosts was cut off and stopped. The other two ran on for 600 rounds, with an injected hijack that went uncaught. When the network healed, the run ended with status 0, cut back to the round of the stop.

It came with the fix that cuts a run at a logged stop, and was never released. That took the earliest stop of any host for the run's end.
A stop now ends the run only if host 0 had obeyed by then, or more hosts had than went on. This is the fix of [gather-cuts-a-judged-run-at-a-failed-stop](gather-cuts-a-judged-run-at-a-failed-stop.md), and the finder's case now gives `broken`, with the event.

The test is `test_a_stop_that_reached_no_other_host_ends_only_its_own`.
What that left open is in [a stop of most hosts](a-stop-of-most-hosts-cuts-off-confirmed-events.md).
