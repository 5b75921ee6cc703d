# A reinstated meter waited for its far ends' heartbeats

The fuzzer found it with `--hardware`, on the seed 99300652. A hijacked meter's voltmeter drifts, and the meter is reinstated. It was marked `faulty` after 91 rounds, where 50 are allowed. The hardware had no part in it.

A reinstated node forgets its doubts, since its malware may have shown it anything. A meter has no droop line, so it needs its far ends' voltages to doubt itself again.
No link joined this one to them, and at rest they sign only once in 80 rounds.

The order reaches the far ends too, so they now sign at once. The test is `test_a_reinstated_meter_need_not_wait_for_its_far_ends_heartbeats`.

**Open:** a `faulty` meter that is reinstated although it was never hijacked is `trusted` until those readings have come, which breaks `caught`. It is the same after a restart.
The expected failure is `test_a_faulty_meter_that_was_never_hijacked_stays_faulty_through_a_reinstatement`.
