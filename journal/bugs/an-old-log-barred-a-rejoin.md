# A plug-in's old log barred a rejoin

A model that tested [the comparison of files](hosts-ran-different-builds-of-a-program.md) ran twice with a policy whose option names its log. In the second run a killed host was refused, and the run ended with 3.

**Cause.** Any named file that was there at the start counted as data.

**Fix.** Once the user's code has started, each host finds the named files that have changed, or that its processes have open for writing. The hosts pool that before round 0, and the run's mark leaves those out.

**Test.** `test_the_log_of_an_earlier_run_bars_no_rejoin`, with the host's own disk and an empty one.

**Cost.** One more meeting at the start, if files are named. Data that somebody edits during the start is compared only at the start. At first, [so was data that the code had open for writing too](a-table-in-sqlite-passed-for-a-log.md).

That missed a log that is first opened in a later round. So a process that opens a named file for output now notes its name in the host's `records/outputs`, through Python's audit hook, and a rejoin does not compare those. The test is the case `late`. At first the mode `"a+"` counted too, and a model that tested this so got an edited table past a rejoin.
Accepting any file that has only grown, or that changed while the host ran, would be simpler. Both would let a host rejoin with an edited table.

**Open** if the host has lost its disk too, and so that note. The xfail is the case `late and no disk`.

**Open** too at the start, if the hosts have different logs from an earlier run. A model found that a second run is so refused if an option names the log, or names its folder and the mode is `"a+"`.
The marks are compared at each greeting, before any plug-in has run. To compare them later would change how hosts join, and was not built. To stop comparing would let hosts with different tables give one verdict again, which is worse.
The xfail is `test_nor_do_the_hosts_different_logs_of_an_earlier_run_bar_the_start`.

## A module that is generated once

A model found that a rejoin was refused if a plug-in generates a module only when it is missing, and loads it by path. The first mark left that module out as output, and the next had it.
If a trial load generates a module, the trial is now made again, and only what that generates too is output. This costs one more load.
The test is `test_one_that_it_generates_only_once_is_in_the_first_mark_too`. Such a module must be the same on all hosts, so it must hold no time stamp.

Hosts that each generate it with a stamp no longer refuse each other. But once it is there, it looks just like a module that the user wrote, and to leave those out would let two versions give one verdict. So hosts of which only some have it yet are still refused. That is **open**, and the xfail of that is `test_a_module_may_have_been_generated_on_only_one_host`.
