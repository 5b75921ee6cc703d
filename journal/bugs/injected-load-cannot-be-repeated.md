# `inject` took a load that made the folder's scenario unusable

A model that tested live runs found it. A file is refused for a load that its island cannot carry, and `inject` did not make that check, so the virtual engine refused to repeat the run.

It now makes it, for the islands that the event touches. The test is `test_a_load_that_a_file_may_not_have_is_refused`.
