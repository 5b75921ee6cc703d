# Data is what is read, and not written meanwhile

Hosts with different models in a folder gave one verdict, and a resumed sweep mixed two versions of a file that no option names. Both need to know which files are a plug-in's data.

| option | outcome |
|---|---|
| A digest of each named folder | Not built. An output folder, or `.`, differs between any two hosts, and may hold many GB. |
| Each file that is opened for reading | Built, and taken back. [Six sound plug-ins were refused](bugs/a-sweep-did-not-watch-data-that-a-plug-in-opens.md), as they read what they or their children had written. |
| Each file that is opened, and whose `ctime` is before the command's start | Chosen. It does not matter who wrote a file, or how. Unlike `mtime`, unpacking an archive cannot set `ctime` back. |

Python's audit hook notes the files. Reading `atime` would see native code too, but most file systems keep it only by the day.

**Which folders.** Hosts compare only those that an option names, since a file in the working folder may well be one host's own settings. A sweep also watches the working folder and the plug-in's. Anything wider takes in the caches of libraries.

**When.** I first meant to put these files into the run's mark. But a mark is compared before any plug-in has run, and hosts may read different files, one for each node. So they meet once more after the start, and the terms keep the result for a host that rejoins on an empty disk.
A file that one host lacks and another has read bars the start. It bars no rejoin, since a policy that looks for its saved state will have made that by then.

**Cost.** One more meeting at the start of a run whose plug-ins have options, and one digest of each such file in each process that compares it. A sweep of 12 runs that map 1 GB took 8.6 s, not 3.7. A sweep is not resumed after another command has added to a cache that its runs read.

## What a tester broke

A model that tested the first version found three regressions.

- I took each digest as the file was opened, so 64 controllers each read a mapped table of 4 GB, and the roll call failed. Now only the launcher does.
- Each process noted each module, and a restart parsed 29,000 lines, which lost a verdict in strict time. Now only the first notes it.
- A rejoin was refused for a checkpoint that the run had saved. So it passes over data that is newer than the run. That lets an edit through too, as 0.4.0 did: nothing on an empty disk tells the two apart.
