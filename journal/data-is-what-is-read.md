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

**Cost.** One more meeting at the start of a run whose plug-ins have options, and one digest of each such file in each process that compares it.
