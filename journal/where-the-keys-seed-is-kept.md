# Where the keys' seed is kept

**Problem.** A replay needs the live run's keys: with others, [rows can differ](tape.md) under `garbage` and after an isolation. So the tape and the last segment of each log had their seed, and whoever got a folder or a store could sign evidence in any controller's name.

| option | outcome |
|---|---|
| Make rows independent of the keys | It would not bind a user's attack, which sees the bytes. |
| A file of mode 600 in the folder | `cp -r` and `zip` pass it on all the same. |
| Seal it in the folder under a key of the user's | Each host has another user's key, and a folder is put together from all of them. It needs a new file in each format of folder. |
| **One small file for each run, in the user's state folder** | Chosen. Segments, histories, tapes and gathering no longer carry it. |

**Cost.** A replay by another user or on another machine says `other keys`, and may not be identical. Each live run leaves 32 bytes in `~/.local/state/gridsieve/keys`, which nothing removes. If that cannot be written, the run goes on.
Folders of 0.5.0 still have their seeds in them.
