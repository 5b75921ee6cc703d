# On Dask, a plug-in did not find the file beside it, and another version of its data went unseen

Seen by a model that read the sweep's code. A worker ran a copy of the plug-in in an empty folder, even with a shared file system. A data file that an
option names was watched only where the sweep began.

**Fix.** The copy lies among links to what the worker has in the original's folder. The worker compares the digests of the files that options name.

**Rejected.** Sending data with each job: a model can be large, and a plug-in may open any path.

**Test.** `tests/tools/sweep/test_sweep_cluster.py::test_a_worker_finds_the_data_beside_a_plug_in_and_refuses_another_version`.
