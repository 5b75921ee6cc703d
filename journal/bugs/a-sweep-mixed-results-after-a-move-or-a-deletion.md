# A resumed sweep mixed results after its project was moved, or a file was deleted

A model that tested the tools found both. A detector read its limit from a file beside it. After two seeds the project was restored at another path and the file was edited there, or the file was deleted and a default took over. The resumed sweep gave one table of two detectors.

**Cause.** Each run's data and modules were kept by absolute path, and a missing file passed for an unchanged one. That was on purpose: a Dask worker may have files that this machine never had, and caches come and go.

**Fix.** When a run is stored, each of its files that this machine has, under a plug-in's folder or the working one, gets a second name relative to that folder. A resume compares the file at that name too.
If such a file is gone and runs remain to be done, the finished ones are repeated, as a class's are, and the sweep is refused if one comes out differently.

**Options that I did not build.** Refusing whenever the folder differs would bar an unchanged project that was moved. Refusing whenever a file is gone would bar a sweep whose cache was cleared. Repeating only the runs that told of the file misses the others, since only a worker's first run imports a module.
The absolute name stays, as a copied plug-in may still read from the first folder.

**Cost.** Each resume repeats the finished runs for as long as the file is gone, and a plug-in that draws without a seed is then refused. A copy is still refused if the file was edited in the first folder.

**What its tester broke.** Repeats that made a cleared cache again barred the next resume. I let the ledger learn what agreeing repeats wrote, and undid that: a reviewer edited such a file afterwards, and the sweep mixed results. That refusal stays, with an xfail. A project in a folder that had the name of the workers' copies turned the mend off, so that name is now less likely.
A second regression stays, with an xfail, since mixed results were worse: another working folder passes for a move, so the runs are repeated, or refused for a file of the same name there.

**Test.** `tests/tools/sweep/test_sweep_moved.py`. It replaces an xfail that wanted a refusal even of a finished sweep, and for a file that changed no result.

**Open** for files outside those folders, and for those that only Dask workers have. They are compared by absolute path, and only while they exist.
Also open, with no attempt: a top level that writes a deleted file again makes it pass for output (an xfail), and on Dask nothing watches data that is reached through `..` from the plug-in's copy (no test).
