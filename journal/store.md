# The store: fixed pages, overwritten in place

The experiment named here is at 199df50. What was added since is under "A failed sync" and "A full store".

Every controller commits its setpoint about twice a second, so 1,000 of them make 2,000 syncs a
second. Notices are rare, but they must survive torn writes and damage to the rest of the file, and
their evidence holds bytes that an attacker chose.

One commit, from `python experiments/record_costs.py RUN SCRATCH` on an AMD EPYC virtual machine,
ext4 without a journal. The two runs were at a load average of about 8 and about 55 on 32 cores.

| option | CPU, µs | median wall, µs |
|---|---|---|
| overwrite a page that was zeroed beforehand, `fdatasync` | 105, 178 | 295, 437 |
| append to a log, `fdatasync` | 104, 164 | 326, 418 |
| SQLite, WAL, `synchronous = full` | 148, 342 | 334, 711 |
| write a new file, rename it, sync the folder | 696, 802 | 1,249, 1,589 |

**Chosen: pages.** The guess was that they would beat appending by a wide margin, since they change
no metadata. On this file system they don't, and the two were not compared on one with a journal. They
won on other grounds:

- A log of setpoints grows, and compacting it needs the rename.
- A reader that meets damage in a log must search for the next record, and could find one that an
  attacker put inside a piece of evidence. Records that start only at page boundaries rule that out.
- SQLite has no checksums on its pages by default, so a flipped bit in a setpoint would be read as data.

The price is 4 KiB for each notice.

**Making `unsynced` real.** SIGKILL loses nothing, since the page cache survives. Holding writes in
the process until the sync would leave the time inside `fdatasync` uncovered, which is the time that
matters. Instead each record carries its write's number, the number of the last sync that returned is
noted beside the store, and a crash blanks every later page. Both engines run that same code.

**`damaged`** aims at records. The file is mostly zeros, and flips at uniform offsets would seldom hit one.

**What failed.** The property test that fails a write at every byte found that a store whose growth
stopped half way kept a ragged length, and so counted as damaged for good. It now remembers the size
that it was growing to.

## A failed sync

When write-back fails, Linux reports it once, marks the pages clean and goes on showing them to readers. At 199df50 a
restarted process read such a page, synced successfully, and put an isolation into effect that was on no disk. A model
of that page cache showed it; it is now a property test over random failures and restarts.

| option | verdict |
|---|---|
| Sync again at the start (199df50) | Does nothing: no page is dirty. |
| `O_DIRECT`, or dropping the cached pages | Not every file system has the first, and the second is only advice. Not tried. |
| Rewrite every record at a start | Right, but up to 16 MiB for a restart. |
| **Rewrite the records of the last write** | Right, since each write repeats all that earlier failed ones held. One to a few pages. |

The same version swallowed every error of the real disk, as if a `disk` event had ordered it. The controller then
rightly held back its isolation, and the judge rightly called `caught` broken, with the error nowhere. Now only an event
makes a write fail, and a real error ends the run with its path.

## A full store

A node that is hijacked and reinstated again and again filled its 4,096 pages, after which no isolation could be
committed. Each write also searched a list of all records. The controller now names the records that an order has
retired. When fewer than 256 pages are spare, they move out, oldest first. In 0.2.0 they were then gone; now they [stay in the file](bugs/a-full-store-gives-up-old-evidence.md).

Giving up a record takes two commits: one lowers the count in the setpoint page, and only a later one writes over the
page. In one step, a power loss could leave fewer records than the count, which reads as damage.

Packing several records into a page would hold ten times as many, but a commit would then rewrite a page with synced
data in it. The format is unchanged. With 1,600 hijacks among six nodes, every promise held, and `explain` proved 597
of one node's isolations again and found the records of the oldest 204 given up.

**What failed.** New records first went to the end of the file, and to free pages only when it could grow no more.
After a restart that mixed the order of one commit's records. Free pages now come first.
