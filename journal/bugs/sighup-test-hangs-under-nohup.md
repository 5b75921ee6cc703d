# The test of a closed terminal hung under `nohup`

Found by a model that ran the tests in the background. It passed in three runs without `nohup`.

**Cause.** As was presumed, and now repeated: an ignored SIGHUP is handed on to every child, and gridsieve rightly leaves it ignored.

**Fix.** The tests replace an ignored SIGHUP by a handler that does nothing. A handler is not handed on.

**Test.** `nohup pytest tests/runfolder/test_cut_short.py -k SIGHUP` failed before, and passes.
