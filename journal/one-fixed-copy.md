# One fixed copy of the user's files

**Problem.** Up to 0.4.1 the user's code ran from its own files, and gridsieve tried to notice when they changed. That took two audit hooks, scans of `/proc`, a patched `random.seed`
and lists of imported and opened files for each run of a sweep. Each way of reading that it missed was a wrong answer: one run had two versions of a module, hosts with different data gave one verdict,
a sweep mixed results, and a generator at a file's top level made the rows depend on `--workers`. Eleven known issues were of this kind. [The old design](data-is-what-is-read.md) is kept here for its reasons.

[Programs now run in place](programs-run-in-place.md), so what this entry says of handing back is history.

Now the files are copied once, and the code reads the copy. An edit is then harmless, and need not be noticed.

## How the code gets at the copy

A program that follows the manual of 0.4.0 opens data by any name, and writes logs into its working folder and beside its own file. Both had to go on working.

| option | outcome |
|---|---|
| Copy the plug-in's folder | Not built. It can be a home folder, with keys and gigabytes, and run folders are handed on. |
| Run in a private folder that has only the named files | Not built. It covers native code too. But a plug-in that tests `os.path.exists` changes its results in silence, and its logs and signals to other processes appear only when the run ends. |
| Put the copy's path in place of each option that names a file | Not built. An option's word can also be a log, or a plain word that happens to be a file's name. Only the mode at `open` tells. |
| Mount the copy over the originals | Exact, but a default container allows no mount namespace. |
| **Let Python's `open` read from the copy, and write in place** | Chosen. `import`, `zipimport` and `runpy` go through the same function, so there is no finder. `__file__` and the working folder stay. |

A program cannot be reached that way. It runs from a mirror: the copies at their own paths, among links to everything around them, so a wrapper script still finds its neighbors.
What it writes there is handed back at the end. A machine that lacks the originals runs plug-ins in that mirror too.

## Data that nothing names

| option | outcome |
|---|---|
| Refuse it | Breaks sound programs of the last manual. |
| Take each string in the source that is a file's name | It takes logs too, which differ between hosts and between a sweep's starts. |
| **Copy it at its first read** | Chosen. Every old program runs on one machine, and gets one version. |

Such a file is not put into the run folder, since a token is read in just that way. Hosts compare these files once their plug-ins have started, and a later first read ends the run, because nobody could compare it.
A Dask worker reports what it found. If that differs from the sweep's own, the file joins the copy and the run is done again.

Native code reads the original. So a named file that Python never opened must be unchanged at the end, or the run has status 3. A file that only grew is taken for a log that another process keeps.
A file that is newer than the copy is left alone: a child process of the plug-in and the user's editor leave the same trace.

## Loads

Each virtual island and each run of a sweep loads a file for itself, in a fork that has only its libraries imported. That ends the dependence on `--workers`, and the guesses about which generators a file has seeded.
Seconds for a file that imports pandas and then computes for 50 ms, three times each and in turn, uncompiled, on four cores of a busy machine:

| | one load for each worker | one for each island or run |
|---|---|---|
| 1,000 controllers in 50 islands, 10 rounds | 6.5 to 6.9 | 8.2 to 9.6 |
| a sweep of 24 runs of 40 rounds | 4.9 to 5.5 | 4.5 to 5.0 |

A slow load costs its time once for each island or run, so a sweep of a model that takes seconds to load is now slower by that.

A live controller is a fork, so it has memory of its own even if its host loaded the file. I measured a load for each controller too, forced by an idle thread.
These are single runs on the same cores, compiled. Memory is the proportional set size of all processes after round 0.

| policy | controllers | start, shared | start, own | memory, shared | memory, own |
|---|---|---|---|---|---|
| plain Python | 1,000 | 12.9 s | 16.9 s | 6.4 GiB | 7.2 GiB |
| NumPy and a table of 1 MiB | 200 | 3.1 s | 7.3 s | 1.4 GiB | 3.2 GiB |
| the same | 1,000 | 15.8 s | 40 s, and over 120 s under more load | 6.6 GiB | not measured |

So a load of its own costs a controller 0.8 MiB for plain Python, and 9.6 MiB with NumPy alone. It would also break files that keep a lock or a port. Live controllers therefore share a load whenever a trial shows that it leaves no thread and nothing open that forks would share.

## A thread beside a lock

A file that kept a lock or a port was loaded once, so the controllers lacked its threads. A detector that relied on one did nothing, and the run was falsely `broken`.

| option | outcome |
|---|---|
| Refuse such a file | Breaks sound ones, such as any that serves metrics on a port. It is left only for a lock or a port that native code takes. |
| Start its threads again in each fork | Not built. A queue would wake the waiter that the fork lacks, and lose that item. |
| **The trial load stays and keeps the claims, and each controller loads with those waived** | Chosen. Only the locks that are still held after the load are waived, so one that guards a cache still excludes. |

## When the command is killed

SIGKILL left a program's log in the mirror, and the copy in the temporary folder for good.

| option | outcome |
|---|---|
| Hand back at the next run | Not built. There may be no next run, and it cannot tell a dead copy from one in use on a shared disk. |
| **A shell outside the process group waits on a pipe** | Chosen. It starts Python only if the pipe closes without a word. It does not outlast a power loss, or a kill of the whole control group. |
| **And for a program, it hands back every 0.2 s what a file has gained** | Added for those two. By itself it would lose the last lines, which explain a hang. A file that was rewritten waits for the end, since half of a database is worse than an old one. |

## What I got wrong

- I first let any write make a file output. A plug-in that overwrote another's source then changed a later island. Code that has been loaded now stays as it was.
- Loads were seeded with the scenario's seed itself. A file that called `random.seed(1)` in a run with seed 1 then looked as if it had left the generator alone.
- A host that shares a file system took another host's log for edited data. Hosts now take over each other's outputs when they compare.
- I counted all of `/dev` as the system's, so nothing in a project under `/dev/shm` was copied.
- Two tests of the old design were expected failures for a wrong reason. One gave an option twice, and one varied the size of a lie that is caught at once.

## What remains

Native code and programs can open a file that nothing names. Without a sandbox, such a run looks just like one that never opened it. The user must list it.

## Output, and loads of a plug-in's file, at 0.5.0

A program runs from the copy, and so do the modules beside its script. Its arguments name the copies. What it adds to those, or to a new file beside itself, reaches the real place within a moment. A file that it rewrites does so when the run ends or is killed.

The live plants of one process share a load. Live controllers are forks of one load on their host, each with its own memory. But each loads the file for itself if its top level leaves a thread, a socket, or a file that is open for both reading and writing.
If it keeps an exclusive lock or a port and no thread, they share one load all the same. With a thread, one more load holds the lock and the port for them all: their own calls get the lock at once, and another port.

A log that the top level opens in mode `"w"` is emptied once, and all loads add to it.
