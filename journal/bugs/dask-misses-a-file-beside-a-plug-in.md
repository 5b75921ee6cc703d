# A Dask worker took another version of a file that an option named by a relative path

Found by a model that tested the connectors. The plug-in opened it in its own folder.

**Cause.** It was looked for only in the working directory.

**Fix.** It is looked for beside each plug-in too.

**Test.** `tests/tools/sweep/test_sweep_cluster.py::test_a_worker_with_another_version_of_a_file_beside_the_plug_in_refuses`.
