# A reinstatement that was injected during a partition made a sound run `broken`

A model that tested the hosts found it. `gather` corrected the round of every injected event but a reinstatement, and never the end of the hijack.

The hijack now ends when the liar had the order, and the island is held to it once all of its nodes had it. [Injected events](../injected-events.md) has the rule.
The test is `test_a_late_reinstatement_ends_a_hijack_when_the_liar_had_it`.
