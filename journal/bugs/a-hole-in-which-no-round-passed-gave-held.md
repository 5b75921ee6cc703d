# A hole in a log in which no round passed hid the rest of the run

A model that tested 0.4.0 suspected it from the code, and the model that mended it showed it with a log from which one segment was taken.
That host's nodes counted as lost from the hole to the end, so nothing more was asked of them, and the verdict gave no reason to be inconclusive.

A hole was listed among the lost rows only if its first round differed from its last. While time waits, segments are cut in which no round ends.

Now such a hole counts as one round. The test is `test_a_hole_in_a_log_is_named_though_no_round_passed_in_it`.
