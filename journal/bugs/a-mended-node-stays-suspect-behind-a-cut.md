# A mended node stays `suspect` for up to 260 rounds behind a cut

A model that reviewed the controller found it. A doubt that is signed at the end of its 130 rounds counts for 130 more.

**Open.** There was no new attempt. A signed doubt could carry the date of its cause.

The expected failure is `test_a_mended_node_is_trusted_in_time_although_its_doubters_are_cut_off`.
