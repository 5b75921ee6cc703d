# A history proves itself

## The problem

[The ledger](the-ledger.md) took for granted that a store keeps what it has confirmed. Operators copy stores while they run, put old copies back, and lose files. Models that tested this got `held` after a confirmed break, false isolations, and a resume that never ended. In each case a reader took the end of what it could see for the end of the history.

## What a reader can know

| damage | what shows it |
|---|---|
| A hole in a log or in the ledger | A listing has a higher number. |
| The ledger's end is lost | A segment or tombstone has the digest of more entries, or the store has a log of an unknown writer. |
| A log's end is lost | A `Break`, `Release` or `End` names more segments, or the host's folder has them. |
| Two copies went on, and were mixed | The digests differ. |
| A segment was thinned after the copy's end | It names the later segment. |
| The whole store is an old copy | Only a host's newer folder |

A host first puts back what its folder has. It then checks the ledger and its own logs, before its `Join` can take the place of a lost entry. Any other log is checked before it is fenced, and one that fails is stranded.

## Options

| question | choice | why not the other |
|---|---|---|
| How is a hole found? | By a listing, at a join and a fence only | Probing further at 1, 2, 4 and so on misses a short tail behind a long hole. A watcher still probes, so a sound fleet makes no more requests. |
| How is a bucket listed? | One page after the known end, and one for numbers with a digit more | Keys sort as text, and a whole day's log would be 345 pages. |
| Does a segment have the digest of the one before? | No | A log has one writer, with a random name, and one value for each number. Thinning would also break the chain. |
| What if a log is ahead of its ledger, and no folder has the entry? | The resume is refused. | Cutting the log back gives a consistent run, but drops a confirmed order or break in silence. Repeating new entries in each log costs their bytes for every host. |
| Does every host check every log as it joins? | Only its own | That is quadratic in the fleet. |
| Does `gather` refuse a store with a hole? | No. It names the file, and does not count the store as read. | What there is may prove a break. |
| Where is the digest? | In the content, not the envelope | A folder keeps a segment as frames and a receipt, and must give the same bytes back. |

Digests of 12 bytes guard against accidents. Hosts that know the secret are trusted anyway.

## The hosts' disks

A rebooted host cannot know whether its disk is an old image. Doubting every reboot would make each power loss inconclusive, so only evidence counts: another inode, a backdated file, or a later write in the machine's memory.
That rule was too strict twice. It cost two moved neighbors their logs, and locked out a fleet that was put back whole. Both were found by a model that tested the change, within half an hour. My simulated backup had three hosts and one copy, so it showed only that the rule refuses.

## Cuts share a segment

| option | why not |
|---|---|
| Publish several segments at once | A log could then have a hole, and its tombstone would not end it. |
| Sync each cut, and join them as they are published | The spool needs pieces, and an heir must join them to the very same bytes. It would keep up with any store, and needs no change of the protocol. |
| Join the cuts that wait, for up to 1 s (chosen) | A store that takes over about 1.25 s for a segment still falls behind. |

## The simulation

`python tests/ledger/seeds.py FIRST COUNT PROCESSES CLIMATE` has four more climates: `restored`, `blackout`, `rolling` and `backup`. Seven more planted bugs are caught. In `rough`, a lost island is now a failure unless two hosts were out at once.

The machine was shared, so few seeds ran. On the last code, 100 each of `blackout`, `rolling` and `backup` passed, and the tests' 300 of the mixed climates. Shortly before, 100 of `restored`, 400 of `rough` and 2,000 of the mixed climates ran. They found three things:

- A repair died of a failed disk, in 4 of the 400.
- A segment of joined cuts was counted as smaller than its cuts, so the backlog passed its bound.
- The simulated host went through all steps of its join again after a lost answer, and was fenced meanwhile, in 2 of the 2,000. The real one repeats only the step that failed, and now both do.

None of those seeds lost an island inside the promise. The 11 earlier runs that did could not be traced, since their seeds draw other runs on this code.
