# An injected hijack that spanned a scheduled reinstatement gave false "false isolations"

A model that tested live runs found it. `inject` left out a check that a file gets. The malware lied on under its new key, while the judge took the node for honest.

A hijack without `until` now ends at the next reinstatement of all of its nodes. Any other overlap is refused, with a file's message.
The test is `test_a_scheduled_reinstatement_ends_an_injected_hijack`.
