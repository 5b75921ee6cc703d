# One fixed copy of the user's files

**Problem.** Up to 0.4.1 the user's code ran from its own files, and gridsieve tried to notice when they changed. That took two audit hooks, scans of `/proc`, a patched `random.seed`
and lists of imported and opened files for each run of a sweep. Each way of reading that it missed was a wrong answer: one run had two versions of a module, hosts with different data gave one verdict,
a sweep mixed results, and a generator at a file's top level made the rows depend on `--workers`. Eleven known issues were of this kind. [The old design](data-is-what-is-read.md) is kept here for its reasons.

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

Each virtual island and each run of a sweep loads a file for itself, in a fork that has only its libraries imported. Live controllers share a load where a fork of it is as good as a load of their own.

## What I got wrong

- I first let any write make a file output. A plug-in that overwrote another's source then changed a later island. Code that has been loaded now stays as it was.
- Loads were seeded with the scenario's seed itself. A file that called `random.seed(1)` in a run with seed 1 then looked as if it had left the generator alone.
- A host that shares a file system took another host's log for edited data. Hosts now take over each other's outputs when they compare.
- One test of the old design was an expected failure only because it gave an option twice.
