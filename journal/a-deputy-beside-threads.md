# A deputy beside the caller's threads

**Problem.** gridsieve forks its workers, and from Python it forked the caller's process, dozens of times in a run. A fork has the other threads' memory but not the threads, with three results:

- Python drops those threads' `threading.local` values in the fork. A `TemporaryDirectory` there deleted the real folder, and a buffered file got its lines once more from each fork.
- A module that another thread was importing stayed locked, so a worker that needed it hung.
- OpenBLAS stops its threads before a fork, and can hang if another thread is using them.

| option | outcome |
|---|---|
| Guard each fork against each cause | It cannot help OpenBLAS, or any other library's lock. |
| Start each worker fresh | Workers inherit closures and large tables in a dozen places. Each would pay for its imports. |
| Work in the caller, without workers | A notebook always has threads, so its judge, report and sweeps would get one core. |
| **Hand the whole call to one fresh interpreter** | Chosen. It has one thread, and forks as the command does. |

Only a process that has other threads does so. The deputy sends calls of `progress` and `notify` back, and warnings and errors too. The caller passes signals on, so a run still ends in good order, and a rig is put back.

A virtual run of 12 controllers and 100 rounds took 0.17 to 0.22 s from a process with one thread, and 0.65 to 0.88 s beside an idle second one (nine calls each, after the first, on four cores of a busy machine). So a call from a notebook costs about 0.55 s more.

A class lives only in the caller, so its deputy is a fork. That is one fork for each call, and it is guarded: it keeps the other threads' values alive, and forgets their half-done imports. The hang beside a product of matrices remains for it.

A fork also ends without closing a class's log. It used to flush the files that the class or its module held, which missed a log inside a `csv.writer`, and hung on a file whose lock another thread had.
Now the deputy first flushes every buffered file into `/dev/null`, each from a thread of its own. That drops what other threads wrote, and shows which locks are stuck. All other files are flushed from then on.

The test of two runs in two threads had once failed by chance, through a race in msgspec before 0.23. With 0.23 and the deputy it passed 300 times in 300, twelve at once, at the lowest priority on a machine with a load of over 200.

**What I got wrong.** The first guard let go of those values when the deputy made a fork of its own, so the folder was deleted one step later.
