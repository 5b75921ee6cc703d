# A plug-in with its own `prepare` turned off the proof of a replay

A model that tested detectors found that the manual's `Tight` never isolates a replayer, which `screened` does in one round. The verdict blamed the user's code.

A `prepare` may edit quotes, and an honest node would then look like a replayer. So any policy that overrode it lost the proof, and the mark for estimates that leap.

The sender now compares its quotes and last estimates before and after `prepare`, and sets a new bit of the message if any was changed. Only such a message is exempt, and only under such a policy. A liar can set the bit, as it can drop its quotes.
I first meant to refuse an edit or undo it, but policies that edit quotes run today, and either would have broken them.

It costs two small sets a round under such a policy. The test is `test_a_policy_that_prepares_its_messages_still_isolates_a_replay`.
