# A mended node stayed `suspect` for up to 260 rounds behind a cut

A model that reviewed the controller found it. A doubt was signed for 130 rounds after its cause, and each signed copy counted for 130 more.

A doubt is now signed for 60 rounds, or for as long as the far end's newest reading still breaks Ohm's law. So a liar at rest is not cleared between two heartbeats,
which was the objection to a shorter time. The plan had been a date for each doubt, which needs a longer reading.
The price is that a liar who stops is counted again 70 rounds sooner.

The test is `test_a_mended_node_is_trusted_in_time_although_its_doubters_are_cut_off`.
