# Gathering that cannot lose a run

`gather` once deleted a folder's tables and then made new ones, and a list of special cases said when not to. Testers found seven ways past that list. It now has three steps, and only the last changes a record.

1. **Check.** `sources.py` finds every folder and log, and refuses what is of another run or is no plain file.
2. **Build.** All records are made in `.gathering`, synced, and given their manifest. Segments from other folders are copied into `records/` first, unless the run is complete.
3. **Move in.** The old manifest goes, the files are renamed one by one, and the new manifest comes last.

A kill before step 3 leaves the folder as it was. A kill within it leaves a whole draft and no manifest, and the next `gather` finishes the move before it does anything else.
A draft beside a manifest is thrown away, since a backup may have brought back an old one.

## What was weighed

- **Renaming the whole folder** would be atomic, but the folder may be a mount point or somebody's working directory, and holds the lock and the hosts' parts.
- **Building again after a kill,** with no move to finish, needs the old manifest to tell damaged stores from ones that were just replaced, and it cannot. It also needs PARTs that may be gone.
- **Writing in place the first time** would save a second reading of the files, at the price of two paths and a marker that says which tables are scratch.

## When tables give way

Only to tables that are made of all the same segments, which `run.json` lists while a run is incomplete. Without a list, rows and isolations are counted. A complete folder gives way only to complete logs.
More segments can mean fewer rows: a host's start is cut at its successor's first round, and the run at a `stop`. That is why the list decides, and counting is only the fallback.
