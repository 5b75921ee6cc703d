# On Dask, a plug-in did not find the files above its folder

Found by a model that tested the connectors. `Path(__file__).parents[1]` was the worker's scratch folder.

**Cause.** Its copy lay among links to its own folder's files only.

**Fix.** The copy lies at the same path under a root of links to all that is around it.

**Test.** `tests/tools/sweep/test_sweep_cluster.py::test_a_plug_in_on_a_worker_finds_the_folders_above_it`.
