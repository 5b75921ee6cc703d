# Switching to the ledger

This was the plan for putting [the ledger](the-ledger.md) in the old protocol's place, with every test passing after each step. In the end the steps were taken side by side, so that none had to keep the old protocol alive. [The hosts' cases](what-the-ledger-must-handle.md) were the checklist.

## What a launcher must do

`tests/ledger/simulated_launcher.py` is a whole launcher in 170 lines.

| when | it does |
|---|---|
| At its start | It opens a store and a spool, and calls `Member.join` and `Member.run` on the hosts' loop. With `HostsStore` it also runs `transport.serve`, and calls `repair` each second. |
| `duties()` has a new epoch | It restores the island from `base`, or keeps the disk's stores if `own_disk`. It cuts a checkpoint, and runs no round until that is synced. |
| Each quarter of a second | It cuts a segment with a `Report` for each island, and holds time while `log.has_room()` is false. |
| A duty has a new order, or `is_wanted` | It obeys the order, late if need be, or reports the island as stopped. An island cannot end before it has obeyed all its orders. |
| Its judge finds a break | It reports it, and shows it once the ledger has it. An isolation is shown once its segment is confirmed. |
| The user's code fails | It enters a stop, and ends the island with the failure in its payload. A failure of the machine only ends the host. |
| `run` raises `Superseded` | It ends its workers, and joins as a new member with the same store, so that it keeps its vote. |
| `is_to_conclude()` | It merges the outcomes in the islands' last segments, and calls `conclude`. It then serves until the others have read the verdict. |

## The steps

| | step | what goes |
|---|---|---|
| 1 | **An island goes on from its log, and its time stops meanwhile.** [That is done for one machine](resuming-on-one-machine.md). A host that is a cell by itself can do the same, once orders no longer name a round of the wall clock. | `Past.first_round` and `reached`, and `Startup._with_cells_lag` |
| 2 | **A segment has all that a takeover needs.** It carries each store's changed pages, and now and then an island's whole state: stores, plant, orders and the judge's checkpoint. An event that fell into a gap runs late. | `saved.log_stores`, `AFTER_THE_END`, `Offered`, and most of `gathering/copies` |
| 3 | **A host can start and stop one island.** Today one `ProcessGroup` has one clock, one first round and a fixed `Layout`. Make a group for each set of islands that begin together. Ports come from the owner, and no longer from `Terms`. | `Layout`'s dealing, for `ledger.placement` |
| 4 | **Gathering goes by spans.** `History` is rebuilt on a list of each island's spans. `legacy` works those out for logs of formats 2 to 4, with today's rules. | `gathering/{stops,renumbering,unlisted}` move into `legacy` |
| 5 | **One machine runs on a `FolderStore`** in its run folder. `HostLog` becomes the spool, and orders become entries. | `resume.json`, `records/orders`' file, `live/orderbook`, the disks' part of `dispatcher` |
| 6 | **`--store`:** many hosts on a folder or a bucket. For one step, `--hosts` without it keeps the old protocol. | |
| 7 | **`--hosts` runs on `HostsStore`.** The tests marked `LONG_OUTAGE` get their 0 back. | `cluster/{rollcall,meetings,joining,asking,handover,collector,relay,news,saved,backup,replication}`, `live/{peers,embargo,remote_judging}`, `gathering/{conclusion,losses}`, `Rival`, and half of `peer`, `commands`, `messages` and `server` |
| 8 | **`--spread`:** a helper sends its records to the owner. Until then, step 7 must refuse nothing that works today, so land the two together. | The following of a cell's logs |
| 9 | Each owner makes its islands' tables. | Most of `judged`, `follower`, `folded`, `outlines`, `tabling`, `draft` and `absent` |

## What the ledger still lacks for that

- **Thinning.** `--disk-budget` and the making of tables rewrite log files, and a store's values never change. Before step 5, a store needs a call that drops a segment's payload and keeps its name taken.
- **One copy on one machine.** A spool and a `FolderStore` on one disk write each segment twice, and make a file of each. Measure that against today's appended log. A store that appends under the folder's lock would do there.
- **The live page** reads other hosts' newest rows. It can read their logs from the store, a segment late.
- **A stop in an open-ended run** ends an island only through an owner. One that is vacant needs a host that takes it and ends it without a round.
