# Programs run in place

**Problem.** In 0.5.0 a program ran from a mirror of the user's folders, and what it wrote there was handed back. Handing back had to guess what the program had meant. It appended a file that was saved by a rename to the old one, and gave a file of mode 600 the mode 644. Removed files and new folders were not passed on at all.
This was the third design for users' files, and each had leaked where it guessed.

| option | outcome |
|---|---|
| Mend the handing back | Not built. Renames, modes, links, removals, sockets and locks would each need a rule. |
| Mount the copies over the originals | Exact, but a default container allows no mount namespace. |
| Answer each `open` through seccomp's user notification | Exact for every reader, and not built. It cannot redirect `exec`, it puts a Python process into each `open` of 1,000 controllers, and kernels without it would need a second design. |
| Watch the originals with inotify | Not built. It does not say who read, it needs a process that drains it, and a user has 128 instances. |
| End the run at any change of a program's files | Sound, but a log from an earlier run would fail the next one, and nobody could rebuild during a run. |
| **Run in place, and use the mirror only once the program has been edited** | Chosen. No write passes through gridsieve. |

## Which change ends a run

An argument may be a table or a log, and a write in place does not show who made it. But a changed file misleads a run only if it is read. Linux's default `relatime` records the first read after each write, so that is one `stat`. gridsieve's own looks use `O_NOATIME`.
The check is made when a program is ready, after each of its answers, and at the run's end. It also covers a file that Python read from the copy and native code from the original, which 0.5.0 passed over.

A file is known to be a program's output if it changes between the program's start and its first answer, or while it exits, or is open only for writing. A resume and the other hosts then do not compare it.

## A solver's answer

A plant that lets another process write a file, and then reads it, got the copy: the answer of the last run. To Python that looks like an edit, after which the run is meant to go on. Two things tell them apart, and either ends the run with status 3: the same call or object of the user's code has started a process, or the file changes again between two reads of one process.

## What it costs

- An edit of a program's argument that `files` does not list ends the run, if a restart or the program reads it. 0.5.0 served the copy.
- An argument that a program rewrites in the middle of a run must not be left from an earlier one, if the program or anybody else then reads it.
- An editor that reads a data file again after saving it looks like native code, and ends the run, if the file is listed or the code has a native reader. Edits of code are not affected.
- A plug-in's native code can read an edit unseen, if a second edit follows and nothing reads that.
- Under `noatime` every change counts as read. A file system that keeps no times of access and does not say so, as NFS may not, can hide a read.
- After an edit, and on a machine with other files, new files land in the mirror. They are kept and named, and never moved.

## What I got wrong

- Filling the mirror went through Python's `open`, which took each copy for the user's output. A restart then read edited data in silence. An older test caught that.
- I first took any descriptor that can write for proof of an output. SQLite opens a database that way just to read it.
- I meant to remember the frame that had started a process. That would have kept a plug-in's instance alive, and its buffered log unwritten.
- A model that tested the first version found four more holes within minutes. A second save hid that a program had read the first, so the check now follows each answer. A module that was saved during a start passed for a generated one, which must now change at every start. A solver that was started in an earlier call went unseen. And `cat` of an edited file ended a run of plain Python.

No process copies files back any more, but the design is not smaller. plugins/ went from 2,418 lines to 2,384, and firmware/files.py has 75 more.
