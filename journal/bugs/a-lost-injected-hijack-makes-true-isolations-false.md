# An injected hijack that was lost with its log made true isolations false

A model that tested the operator's tools found it in two ways: one bad bit in a killed run's log, and a host 0 that was destroyed before it could pass the order on. `verify` and `explain` gave 1.

No missing rows cast doubt on a false isolation. But only the log says who was hijacked by `inject`.
If a node is isolated after its own host lost rows, the island is now inconclusive from there. Rows lost in a host's last moments count only until 10 rounds after them, so a node that is isolated for its silence is still `broken`.

Repeating each event in later segments was the other way. It would mend only the bad bit, and only with the notes of when each host obeyed.

The test is `test_a_hijack_that_was_lost_with_its_log_makes_no_isolation_false`. The cost: an isolation that really was false gives 3 there. `false_isolations` still counts those in doubt, and the event stays out of `scenario.toml`.

Since [an event is on two disks](../event-identity.md) before it is obeyed, one failed host hides none. So the doubt now arises only if two hosts' logs are not whole, or that of a lone machine or of an older release. Otherwise a false isolation is `broken` again.

## A false isolation gave 3 after any hole

A log's last segment repeats its events. So if that is there, and so is the note of when each was obeyed, a hole hides no hijack. One bad bit in a lone machine's log still excused every later false isolation. Such a log now counts as having every event. The test is `test_a_hole_in_which_no_event_was_obeyed_hides_no_hijack`.

The doubt stays if the ends of two hosts' logs are lost, or of the only one. The first test above takes a true hijack out of a run's records. What is left is just what a false isolation would have left, so no rule can give 1 for that and not for this. `test_a_false_isolation_is_broken_although_the_only_log_lost_rows` is expected to fail.
Trusting a host that came back on its own disk was weighed. But a disk that was restored to just before the event looks the same, and a true isolation would then be `broken`.
