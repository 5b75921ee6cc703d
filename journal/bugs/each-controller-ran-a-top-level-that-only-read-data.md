# Each live controller ran a top level that had only opened data

A model that tested the connectors found two more regressions of [an earlier fix](forks-shared-a-plug-ins-open-files.md). With `numpy.load` or `read_parquet` at a policy's top, each controller ran that top level. Each then emptied the policy's log, and each fitted its own gain, so that honest nodes isolated each other.

**Fix.** The load is shared again, as in 0.4.0. Each controller opens the files that are only read anew, at the same place, as that model suggested. PyArrow's threads do not count, since it starts them again in a fork.
A sweep's worker also no longer keeps a load that holds a lock, for which the other workers waited without end.

**Test.** Three new cases of `test_live_controllers_share_one_load_of_a_file_where_they_can_or_must`, and `test_a_sweep_keeps_no_lock_between_its_runs`.

**Cost.** PyArrow's threads have no name, so beside them another library's unnamed ones are lost to the controllers. That is as in 0.4.0. A second model showed that OpenMP then hung, so its pool is now ended before the forks.
A file that leaves a thread or a socket is still loaded by each controller, so each empties a log in mode `"w"`. That is **open**, as the case `log and thread` shows.
I first shared the load of any file with such a log. That model showed that a detector then silently lost its thread, and broke `caught`. A wrong verdict is the worse of the two.

## The fit beside a thread

A random fit at the top of such a file differed among the controllers, which isolated each other. Sharing the load again would take the thread from every file that needs it, and give all controllers one socket. That is worse.
I gave each of these loads the same seeds for `random`, `secrets` and NumPy, and fresh ones afterwards, by swapping `random._urandom`. A model that tested this broke it twice, and it was undone.
Controllers drew the same "unique" name for a log, and 298 of its 1,788 lines were left. And the fresh seed wiped one that the file had chosen, so a seeded fit that ran later differed, with 18 false isolations.
One file wants its draws alike and another wants them apart, and nothing in the draw says which.

**Open.** The xfail is `test_controllers_that_each_load_a_file_draw_alike_at_its_top_and_only_there`.
