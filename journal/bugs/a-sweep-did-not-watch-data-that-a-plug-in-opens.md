# A sweep does not watch data that a plug-in opens by itself

This was a known issue of 0.4.0. A sweep that is resumed after such a file has changed mixes the results of both versions.

**What failed.** Python's audit hook told each run which files the plug-in read, and their digests were checked like those of its imports. I guessed that output shows by how it is opened. A model that tested this wrote six sound plug-ins whose sweeps then ended with 3: caches, archives, generated code, and the result of a tool that the plug-in runs. A file that a child process has written looks just like one that the user has edited. So I took it back before any release.

**Fix.** Output shows by when it was written: [data is what is read](../data-is-what-is-read.md), and is older than the sweep's start.

**Test.** `test_a_sweep_is_not_resumed_with_other_data_that_the_plug_in_opens_by_itself`. `test_what_it_writes_and_reads_back_is_no_such_data` failed with the first mend, and passes with this one.

**Open** for an edit while the sweep runs (the xfail is `test_nor_does_it_go_on_with_such_data`), for a file that the first runs lacked or made, for files that native code opens, and for those in other folders.
