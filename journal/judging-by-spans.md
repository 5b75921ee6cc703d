# Reading a run from the ledger's spans

## The problem

Each host kept a log, and whoever read those had to infer the run from them: which attempt of a host overruled which, whether a `stop` had reached it, and whether another machine might give a verdict from other records.
Two machines could infer two runs, and so give two verdicts. [The ledger](the-ledger.md) states who ran which rounds of each island, and which segments count. This entry is about storing and reading that.

## The design

Every reader reads one thing: `records/ledger`, and the log files beside it. That holds for the running judge, `gather`, thinning and `verify`'s tables.

| part | job |
|---|---|
| `records/mirror` | It wraps the run's store, and appends each entry and each *confirmed* segment to the folder. On one machine it is the store. |
| `gathering/history` | It turns the ledger's spans into each island's *track*: the streams that count, each with its rounds. An epoch's rows count until the next epoch's first round. |
| `gathering/follower` | The owner's judge. It leaves the island's outcome in the span's last segment. |
| `gathering/conclusion` | It merges those outcomes. The verdict is one entry, so a run has one. |
| `runner/tables` | After the verdict, each owner makes its islands' long tables, and the run folder copies the files. |
| `legacy/hostlogs` | It applies the old inference once to logs of formats 2 to 4, and gives tracks like any other. |

## The choices

**Appended files, or a file for each segment.** A folder store has a file for each. At four segments a second, that is 345,000 files a day, and 1.4 GB of 4 kB blocks that no thinning frees. These figures are computed.
The mirror appends frames as before, with a short *receipt* that holds the rest of the segment, so it can give the same bytes back as a store.

A calm live run of 48 controllers logged 17.7 bytes for a controller's round. The stores' changed pages took 1.8 of those, and the receipts 0.3. Thinning drops those pages once a checkpoint has followed.

**Only what is confirmed.** A judge that read the spool would be a segment sooner, and would have to take back what a fence makes void. With confirmed segments, a folder never holds a row that its writer's span lacks.

**An outcome for each island, not for each host.** An island's outcome has its own takeovers, faults and clock, so the merge needs no log. Merging 2,500 outcomes took 2.4 CPU-seconds under a profiler, and gave an entry of 367 kB.

A new owner's judge reads every earlier outline once. That took 0.8 kB for each segment, so about 11 MB for an hour. After catching up it held 5.3 MB at round 1,500 and 5.9 MB at round 5,500, for those 48 controllers.

**A takeover is a restart of all controllers.** The judge had that fault already. The grid's time stands still meanwhile, so nothing new is excused.
A host that goes on from its own disk may skip the rounds that its stores have and its log lacks. The limit of 2 s now holds for each such gap. As a sum, it would end any long run under a scheduler that pre-empts it.
An event in a gap has run if it is in force before or after the gap.

**Thinning a store.** `Store.shrink` replaces a segment's payload with its thinned form, and keeps the name taken. The mirror passes on what the judge has thinned in the folder.

**Tables by their owners.** Before, host 0 fetched every log and decoded all rows. Now it asks each island's last owner, who has the island's whole track, and decodes only its own.
If an owner is gone, fails, or its files stop growing for `--wait`, host 0 fetches those islands' logs as before. The files are byte for byte those of `gather`, which a test checks for each of these cases.
A run that is not whole still fetches all logs, since they stay beside its tables. So does a disk that has room only if its own log gives up its rows meanwhile.

## What the ported tests found

| wrong at first | mend |
|---|---|
| A folder that lacked a helper's segments passed for that helper's death. | The owner's segments state how many of each helper's they have (`helped`). |
| A store that was still blank was not logged, and so was missing from the folder. | It is logged as empty. |
| A flipped bit in an entry's length passed for a torn end of the ledger. | An end is torn only if no entry follows it. |
| An island was called complete before the ledger had its `End`. | `complete` comes from the ledger. |
| `gather` rewrote a killed run's stores, which differed only in blank pages at their ends. | It leaves them. |
| A folder that was sealed without fetching the logs lacked `code.zip` in its manifest. | It takes the files from the first island's log. |
| `gather` took another run's stores. | They must be of this run. |

## Checks

- Five real runs of 0.4.1 on three hosts had kills, rejoins, injections, `--spread` and `--no-tables`. Their ungathered logs give the same tables, faults and stores as with 0.4.1, but for this release's mends to the judge and to a joining node's `sent_*`.
- 28 drawn live runs on one or three hosts had kills, freezes, notices, wiped disks, restarts and resumes, on the hosts' disks and on `--store`. Each verdict equalled `verify`'s, and none had to be judged again.
  Seven were inconclusive. All of those had `--spread`, and an event that fell on a lost helper's nodes before it was given up.
- With the owners making the tables, 22 more runs gave the same. In one, with `--spread`, an owner that was frozen for 7 s skipped the rounds that its helpers had run without a plant. It no longer skips any.
- In 130 fuzzed runs, the judge that follows a log gave `verify`'s verdict, also from its checkpoints. In 24 longer ones, of which five were thinned, thinning changed no promise.
- An earlier batch of 21 had `--wait 4` on overloaded cores. Ten of those never got through the roll call, and the other verdicts equalled `verify`'s.
