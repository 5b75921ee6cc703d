# Host 0 told of a break from after a stop, and then said `held`

A model that tested the core cut a host off, so that it missed a `stop` and ran on into an overload. Once it was heard again, host 0's feed got its isolations and its break. The verdict rightly left those rounds out, but said nothing of them. 0.4.0 has this too.

News was passed on whatever its round. A host that has obeyed a stop now drops another's news of later rounds, for the islands that the stop ends together with its own.
The host that missed the stop cannot know in time, and still tells its own terminal and feed. So the verdict now names it, and says that its later rounds are not judged.

The test is `test_host_0_tells_nothing_from_after_a_stop_that_another_host_missed`.
