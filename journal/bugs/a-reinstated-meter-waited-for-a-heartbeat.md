# A reinstated meter waited for its far ends' heartbeats

The fuzzer found it with `--hardware`, on the seed 99300652. A hijacked meter's voltmeter drifts, and the meter is reinstated. It was marked `faulty` after 91 rounds, where 50 are allowed. The hardware had no part in it.

A reinstated node forgets its doubts, since its malware may have shown it anything. A meter has no droop line, so it needs its far ends' voltages to doubt itself again.
No link joined this one to them, and at rest they sign only once in 80 rounds.

The order reaches the far ends too, so they now sign at once. The test is `test_a_reinstated_meter_need_not_wait_for_its_far_ends_heartbeats`.

A `faulty` meter was still `trusted` until those readings came, and for good if it had one far end. The same happened when that far end was reinstated.
A meter now keeps what it knows of who moved. But as malware may have made that up, it renews no mark until the far end disputes its voltage anew. The old mark stands for its usual 50 rounds, and so does one that came of votes.
A model that tested this reinstated the far end within those rounds, which voided its new vote. The time now starts again then.

Of 150 fresh runs in which a broken meter, its far end or the whole island is reinstated, 54 failed. Now 51 of those pass, and none newly fails.
The price is that a meter which a liar has misled stays `faulty` for up to 50 rounds after that liar is reinstated. In 150 such runs, none newly failed.
The tests are `test_a_faulty_meter_that_was_never_hijacked_stays_faulty_through_a_reinstatement` and the two after it. [A restart](broken-meter-is-never-due.md) still takes the meter's memory.
