# A sweep does not watch data that a plug-in opens by itself

**Open.** This was a known issue of 0.4.0. A sweep that is resumed after such a file has changed mixes the results of both versions.

**What failed.** Python's audit hook told each run which files the plug-in read, and their digests were checked like those of its imports. I guessed that output shows by how it is opened. A model that tested this wrote six sound plug-ins whose sweeps then ended with 3: caches, archives, generated code, and the result of a tool that the plug-in runs. A file that a child process has written looks just like one that the user has edited. So I took it back before any release.

**Test.** `test_a_sweep_is_not_resumed_with_other_data_that_the_plug_in_opens_by_itself` is expected to fail. The next test failed with that mend.
