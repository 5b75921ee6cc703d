# A sweep's worker kept what it had loaded for another run

Found by a model that tested the connectors, in three forms. Two versions of a detector, each with a module `limits` beside it, both ran with the first one's.
On Dask, a new sweep ran with the data that the plug-in had read for an earlier one. And after a worker was refused for an old module, updating it and repeating the command ran the old one.

**Cause.** What was loaded was kept for as long as the sweep's inputs had the same digest. That is too long: it spans variants and calls.

**Fix.** It is kept only for the same plug-in files in the same call. What a file adds to the import path goes with its modules.

**Cost.** Each local worker loads a plug-in once itself, and again whenever its next run has other plug-ins.

**What failed.** Taking every new folder off the path also took a library's, which stays imported; a model that tested the fix found that. Now only a folder goes that holds a module of the plug-in's, and only if its own code edits the path.

**Test.** `tests/firmware/test_plug_in_sweeps.py::test_each_plug_in_of_a_sweep_gets_its_own_module_of_one_name`, and in `tests/tools/sweep/test_sweep_cluster.py`,
`test_a_worker_loads_a_plug_in_again_for_each_sweep` and `test_a_worker_forgets_the_module_that_it_was_refused_for`.
