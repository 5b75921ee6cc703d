# A log that a plug-in's top level opens was never flushed

A model that tested the connectors wrote 1,992 lines to such a log. A live run kept none and a virtual one 1,077, with status 0. Release 0.4.0 has it too.

**Cause.** A fork ends without the interpreter's shutdown, so no module's files are closed.

**Fix.** A load finds the buffered files that it has made, and they are flushed wherever the standard streams are, and at a controller's end. Looking for files only at the end would touch every page of each controller, and would repeat what the caller had yet to write.

**Test.** `test_a_log_that_the_top_level_opens_gets_every_line`.

A node that crashes still loses its buffer, as any killed process does.

**A class's log** was still lost, since no load makes it. The caller now notes the plain files that the class, its closures or its module hold, and flushes them just before each fork.
Noting all of the caller's files would be simpler, but a fork would then repeat what another thread had just written to any of them. A flush of a compressed stream would also spoil it.
The tests are `test_and_that_of_a_class` and the next.

**A log in mode `"w"`** was emptied and overwritten by each virtual worker: 936 of 2,808 lines stayed. Such a run now has one worker, which costs its speed on several islands. Mode `"a"` costs nothing.
I weighed `O_APPEND` on such a file, and did not build it: a later load would still empty it, and a file that seeks would break. The test is `test_so_does_one_that_it_empties_beside_other_workers`.

**Open** for a log in mode `"w"` in a sweep with several workers (`test_a_sweeps_workers_lose_no_line_of_a_log_that_each_empties`), or in a file that [each controller loads](each-controller-ran-a-top-level-that-only-read-data.md).
A class's log that only another object or module holds is not flushed. A header that the top level writes is repeated by each trial load.

**The class's mend has a cost, which is open.** A model had another thread of the script flush two global files every millisecond. The run hung in each of five batches, within 94 tries, and 0.4.0 in none of 150. With one file, or every 10 ms, it did not.
The likely cause is that a fork inherits a file's lock while that thread has it, and then flushes the file. To note only the files that the class's code names would lose the log of any function that it calls.
I kept the mend. The old bug lost a log in plain use, and the manual of 0.4.0 already asks that no other thread change the globals during a run. The xfail is `test_a_run_leaves_alone_a_log_that_the_class_never_touches`.
