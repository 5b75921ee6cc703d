# A plug-in's old log barred a rejoin

A model that tested [the comparison of files](hosts-ran-different-builds-of-a-program.md) ran twice with a policy whose option names its log. In the second run a killed host was refused, and the run ended with 3.

**Cause.** Any named file that was there at the start counted as data.

**Fix.** Once the user's code has started, each host finds the named files that have changed, or that its processes have open for writing. The hosts pool that before round 0, and the run's mark leaves those out.

**Test.** `test_the_log_of_an_earlier_run_bars_no_rejoin`, with the host's own disk and an empty one.

**Cost.** One more meeting at the start, if files are named. Data that somebody edits during the start is compared only at the start. At first, [so was data that the code had open for writing too](a-table-in-sqlite-passed-for-a-log.md).

That missed a log that is first opened in a later round. So a process that opens a named file for output now notes its name in the host's `records/outputs`, through Python's audit hook, and a rejoin does not compare those. The test is the case `late`. At first the mode `"a+"` counted too, and a model that tested this so got an edited table past a rejoin.
Accepting any file that has only grown, or that changed while the host ran, would be simpler. Both would let a host rejoin with an edited table.

**Open** if the host has lost its disk too, and so that note. The xfail is the case `late and no disk`.

A model also found that a rejoin is refused if a plug-in generates a module only when it is missing, and loads it by path. The first mark lacks that module, and the next has it. No mend was tried, and it has no test.
