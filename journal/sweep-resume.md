# What a sweep may take over from an earlier attempt

**Problem.** A sweep of thousands of runs gets interrupted, and its user edits a detector in between. Going on must be cheap, and
must never put results of different inputs into one table, because nothing in the table would show it.

| option | for | against |
|---|---|---|
| Keep each run's folder, and skip those with a summary | Nothing new to write | One Tarnvale folder is about 100 MB. Dask workers would need a shared file system. |
| Name each row by a hash of its inputs | An edit redoes only the rows that it touches | The same folder then silently replaces a finished study's table. |
| One identity for the sweep, and a line for each finished run | A few hundred bytes a run, and results are never replaced | Any edit means a new folder. |

I built only the third. A run's folder is deleted once it is judged, and its row has the command that makes it again. That is enough
because the virtual engine repeats bit for bit.

**What I got wrong.** The identity first held the resolved scenarios, the plug-ins' bytes and gridsieve's version number. Then the test
that compares a resumed sweep with an unbroken one failed: `voltage_deviation` was 0.002876 in one and 0.002821 in the other. The
controller's source had been edited between the two, and the version was 0.1.0 both times. The same would happen to anyone who pulls in
the middle of a sweep, or whose Dask workers were installed a day earlier. The identity now has a digest of the package's sources, and
each Dask worker compares it with its own.

**Inconclusive runs are not recorded as finished.** A full disk or a missing library on one worker would otherwise stay in the table for
good.

**Checked** on a sweep of 240 runs, on 8 workers of a busy machine. Each of these ended with a table equal to the unbroken one:

- 11 interruptions in a row at random times: SIGKILL, SIGINT and SIGTERM of the command, and SIGKILL of one of its workers.
- On Dask, five of the workers killed in mid-sweep, each replaced by a new one.
- On Dask, Ctrl-C, then the scheduler killed, then the rest done on local cores.

## What the identity still missed

- It held the first seed's resolved scenario. A file and its own expansion give the same first seed and different later ones, so
  the second was taken for the first. It now holds the tables as written, the options, and each file that any of their strings
  names. A comment may change; nothing else may.
- Only the scenario and its plug-ins were watched, so a `buses.csv` edited in mid-sweep gave one table of two grids. Each named file
  is now checked after each run is resolved, and not before, so an edit cannot slip in between.
- A seed whose drawn line could not carry its load ended the sweep, at the same place on every retry. It is now a row. A variant is
  refused only if none of its first ten seeds can run.
- Its scratch folder was called `scratch`, and was deleted with a user's notebook in it.
