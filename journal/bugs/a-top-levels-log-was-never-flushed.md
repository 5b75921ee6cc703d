# A log that a plug-in's top level opens was never flushed

A model that tested the connectors wrote 1,992 lines to such a log. A live run kept none and a virtual one 1,077, with status 0. Release 0.4.0 has it too.

**Cause.** A fork ends without the interpreter's shutdown, so no module's files are closed.

**Fix.** A load finds the buffered files that it has made, and they are flushed wherever the standard streams are, and at a controller's end. Looking for files only at the end would touch every page of each controller, and would repeat what the caller had yet to write.

**Test.** `test_a_log_that_the_top_level_opens_gets_every_line`.

A node that crashes still loses its buffer, as any killed process does.

**Open** for the log of a class's module, and for one in mode `"w"` that several virtual workers each open. The xfails follow that test. A header that the top level writes is repeated by each trial load.
