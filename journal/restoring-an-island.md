# Restoring an island from its log

Since this was written, [a host goes on from the log on its own disk too](no-round-is-skipped.md).

A host that takes an island over has nothing but the store. Until now a controller's store entered the log only at the run's end, and a restart read every frame of the log.

## The stores must be those of the last round that counts

Workers are always some rounds ahead of the round that a segment reports, and what they did there is void if their host is fenced. A store that is ahead may hold an isolation for a lie that no row shows. One that is behind lacks a commit that the rows call synced. Either looks like a broken promise.

| option | outcome |
|---|---|
| At each cut, read the stores and log the pages that have changed. | This was the plan. It reads a file for each controller four times a second, and gets pages from ahead of the cut. A setpoint has two slots, so the one that counts may be overwritten by then. |
| Go on after the newest logged write. | Every takeover would skip rounds. |
| Rebuild the stores from the tape. | A budget of disk cuts the tape, and the time grows with the run. |
| **Each controller tells of a write as it hands it to the disk, with its round.** | Chosen. The launcher holds a write back until its round counts. A calm controller commits once in 48 rounds, so the ring of observations does for it. |

A write is told after its round's row, like the write itself. A crash event changes the file behind the writer's back, so each process also tells of the whole store as it has opened it.
The simulator's own two files go along too. Without them, a crash with `disk = "unsynced"` that lasted over a takeover emptied the store.

A plant goes on from its last row as that was recorded, rounded, since a replay has no other.

## When to log the whole state

A fixed interval is too short for an island with much evidence in its stores, and needlessly long for a calm one. So a checkpoint is due once 32 times its own size has been logged. Checkpoints are then at most a 32nd of the log, and a takeover reads a fixed multiple of the state.

## On its own disk

A host that goes on unfenced keeps each store that is newer than the log's, and begins after the newest write. That leaves a gap without rows. A store that is older, missing or torn back comes from the log, so `disk=old` and `disk=empty` no longer arise from a host's failure.

That was wrong twice with `--spread`. The owner's disk moved the first round on, so a helper's logged rows up to there came to count, while its writes of those rounds had been held back: a false `durable broken`. Each segment now lists the writes that are ahead too.
Then a model that tested from outside killed all hosts just after a lie. The owner's stores had isolations that were signed by helpers' nodes, whose own stores came from the log without them. So an island that was spread never goes on from a disk. All its stores come from the log, and the later rounds are run again.

An event that fell wholly into the gap keeps its `at`, and gets a later end. Moving all of it would be wrong: it did run in the gap, and a store may hold the isolation. Only attacks and sensor faults count from that `at`, though. A cut that did so gave a false `stale broken`: its node had been heard meanwhile, on a helper whose log was lost. The workers get it as an order, so it is on the tape. A hijack is not prolonged past its reinstatement.

No controller lies while it joins. So a hijack of three rounds that ran late told nothing, and 4 of 4 such runs were inconclusive after one kill. An attack now gets what it lacks of its first 50 rounds, counted from 10 rounds after the epoch's start.
