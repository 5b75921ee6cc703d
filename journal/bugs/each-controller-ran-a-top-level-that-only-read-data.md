# Each live controller ran a top level that had only opened data

A model that tested the connectors found two more regressions of [an earlier fix](forks-shared-a-plug-ins-open-files.md). With `numpy.load` or `read_parquet` at a policy's top, each controller ran that top level. Each then emptied the policy's log, and each fitted its own gain, so that honest nodes isolated each other.

**Fix.** The load is shared again, as in 0.4.0. Each controller opens the files that are only read anew, at the same place, as that model suggested. PyArrow's threads do not count, since it starts them again in a fork.
A sweep's worker also no longer keeps a load that holds a lock, for which the other workers waited without end.

**Test.** Three new cases of `test_live_controllers_share_one_load_of_a_file_where_they_can_or_must`, and `test_a_sweep_keeps_no_lock_between_its_runs`.

**Cost.** PyArrow's threads have no name, so beside them another library's unnamed ones are lost to the controllers. That is as in 0.4.0. A second model showed that OpenMP then hung, so its pool is now ended before the forks.
A file that leaves a thread or a socket is still loaded by each controller, so a random fit at its top still differs among them, and each empties a log in mode `"w"`. That is **open**, as the case `log and thread` shows.
I first shared the load of any file with such a log. That model showed that a detector then silently lost its thread, and broke `caught`. A wrong verdict is the worse of the two.
