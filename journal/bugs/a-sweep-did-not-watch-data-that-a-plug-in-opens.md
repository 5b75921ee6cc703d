# A sweep does not watch data that a plug-in opens by itself

This was a known issue of 0.4.0. A sweep that is resumed after such a file has changed mixes the results of both versions.

**What failed.** Python's audit hook told each run which files the plug-in read, and their digests were checked like those of its imports. I guessed that output shows by how it is opened. A model that tested this wrote six sound plug-ins whose sweeps then ended with 3: caches, archives, generated code, and the result of a tool that the plug-in runs. A file that a child process has written looks just like one that the user has edited. So I took it back before any release.

**Fix.** Output shows by when it was written: [data is what is read](../data-is-what-is-read.md), and is older than the sweep's start.

**Test.** `test_a_sweep_is_not_resumed_with_other_data_that_the_plug_in_opens_by_itself`. `test_what_it_writes_and_reads_back_is_no_such_data` failed with the first mend, and passes with this one.

**On Dask** a model got an edit past it. A worker runs a copy of the plug-in among links, and data beside that copy lay in no watched folder. The copy's folder now stands for the plug-in's.
The test is `test_a_worker_tells_of_data_beside_a_plug_in_that_no_option_names`.

**Cost.** A sweep is not resumed once another command has added to a cache that its runs read (`test_but_it_is_resumed_after_its_cache_has_grown`). The sweep sees the same of that as of edited data: other bytes in a file that was read.
I kept the fix, since a table that silently mixes two versions is worse than a refusal.

**Open** for an edit while the sweep runs (the xfail is `test_nor_does_it_go_on_with_such_data`), for a file that the first runs lacked or made, for files that native code opens, and for those in other folders (`test_nor_with_data_that_it_reads_in_other_ways`).

A later model found [two more cases](a-sweep-mixed-results-after-a-move-or-a-deletion.md): a project that was moved, and a file that was deleted.
