# The store: fixed pages, overwritten in place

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
