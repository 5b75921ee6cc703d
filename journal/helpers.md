# `--spread` on the ledger

Since this was written, [a round counts only with all its helpers' records](a-round-needs-all-its-helpers.md).

With `--spread`, a cell was a fixed group of hosts with one clock, and each had some of its plants. A host rejoined it in the wall clock's round, on its old ports. On the ledger an island's time stands still while it has no owner, so two owners' islands are in different rounds after any takeover.

## A cell has one owner

| option | outcome |
|---|---|
| One cell for a whole crew, as before | Its owners would have to agree on a first round, which islands from different takeovers do not have. |
| **A cell is one owner's islands, with a share on each helper.** | Chosen. Heartbeats, mates and plant links stay as they were, with all plants on seat 0. A host runs a monitor for each owner in its crew, where it ran one. |

That costs more than I guessed. A monitor wakes ten times a round, and took 4.5% of a core with seven peers. These runs had one island of 16 for each host and 1,000 rounds of 10 ms. All hosts shared 4 cores of a busy machine, so the figures are rough, and include the start.

| hosts | design | monitors | slowdown | CPU for a controller's round |
|---|---|---|---|---|
| 3 | before | 3 | 1.0 | 250 µs |
| 3 | a cell for each owner | 9 | 1.0 | 444 µs |
| 8 | before | 8 | 1.05 | 311 µs |
| 8 | a cell for each owner, in a crew of 8 | 64 | 4.8, 5.5 and 5.6 | 1,437 to 1,789 µs |
| 8 | **the same in crews of 4** | 32 | 1.33 | 408 µs |

So crews have 4 to 7 hosts if every host owns an island. Three quarters of the links still cross the network. The next step would be one monitor for all of a host's cells, or one that sleeps on its socket.

## Nobody joins a cell that runs

| when a helper is lost | outcome |
|---|---|
| Its controllers join the running cell on another host. | Every neighbor must learn a new port, the plant links must be made anew, and the judge needs a node's home by round. |
| **Its controllers stay down until the ledger gives it up. The owner then releases the islands, and a new crew takes them.** | Chosen. The crash is as real as before, and the rest is the one takeover that exists anyway. The price is that the island's other controllers restart too, in no grid time. |

An event that finds all its nodes down with a helper runs late, [like one in a gap](restoring-an-island.md#on-its-own-disk). Without that, 3 of the first 14 random runs with faults were inconclusive for a crash or a pause that never happened. With it, all 29 of 30 such runs that left a verdict held, as `verify` did. The script had wiped the other's folder after its end. With a brief event every second as well, 5 of 21 were inconclusive and none was wrong: three hijacks were reinstated while their node was down, and two events fell on a frozen helper or one that stayed down to the end.

The choice removed the moving of addresses, the incarnations in heartbeats and plant links, the choice of a backup, and the end of a run by heartbeat.

## Time stops short of an event that needs a host

Running an event late covered only a helper that was down, and only if all the event's nodes were on it.

| option | outcome |
|---|---|
| Run it late after a freeze or a cut too. | A helper that is cut off has run its planned events, so each kind needs its own rule for what to repeat. Late events had already given two wrong verdicts. |
| Void the rounds since a silent helper's last delivery, as for an owner. | No event could be missed, and a replay would be identical. But a cut between hosts would no longer reach the controllers, which is what `--spread` is for. |
| **A host that misses another pauses before an event that needs that one.** | Chosen. The event then runs as planned, so the judge needs nothing new. |

An event needs the hosts of the nodes that it names, and a liar needs one neighbor that hears it. A long event is held up only when 70 of its rounds are left. The pause ends after 1.75 times `--wait`. If the store answers, the owner then leaves that helper out: one that is cut off from the owner alone is never fenced. Else time goes on, since one host of two would otherwise give up before its rounds are run.
A helper that is cut off cannot know of an injected event, and runs past it. The owner has paused, so it then releases the cell, and the helper's later rounds are void. Strict time cannot pause, and keeps the late events.

## A frozen owner

A frozen host used to skip to where its mates had got. For an owner that is an outage of the whole island, and 7 s of it left a run inconclusive that holds without `--spread`. It now runs those rounds late, as after a cut. Helpers could instead stand still without their owner, but they cannot tell its freeze from a cut of their datagrams.

## The owner calls

One request carries all that the helper lacks, and the answer all that the owner lacks. So a lost or repeated call needs no rule. A helper encodes its own frames, and the owner logs them as they are.

A round counts once every helper that is in touch has delivered it, so a takeover finds all stores as of one round. After 3 s the owner goes on without a silent one, as its plants do. That helper's frames come late or never. If it is fenced within those 3 s, the island goes on from its last delivery, and no controller misses a round.
At first the owner also went on without a helper whose calls timed out while its heartbeats passed. On an overloaded machine, one kill then took 288 rounds that others had heard. Time now waits once a helper that is heard owes 1.2 s of records.
The ledger cannot see a cut between just two hosts. So an owner gives a helper up by itself after twice `--wait`, counted only while the store answers. Else a cut of all hosts would cost every helper its records.

## A fenced host may still be heard

Ports are taken in a row, for firewalls, so an island's next epoch mostly binds the same ones. A fenced host that runs on would send them rounds that are void, signed with valid keys, and an honest node could be isolated for that.

| option | outcome |
|---|---|
| Never bind a port twice. | A host that restarts has forgotten them, and the firewall's range would have no bound. |
| Filter by the sender's address. | NAT changes it. |
| **Salt each link's key with the cell's name.** | Chosen. Signatures stay as they are, so evidence outlasts an epoch. The tape has the salt. |

## A helper that goes away, at 0.5.0

A host waits for another for as long as that answers a tenth of its heartbeats, with 3 s to spare. After that the plant runs on without it:

| the helper | what happens | recorded as |
|---|---|---|
| was frozen | It skips the rounds that the others have run. | `skipped` |
| was cut off | Both sides go on. Once they hear each other, the one that is ahead waits. | `silence`, both ways |
| failed | Its controllers are down until it is back or `--wait` is over. A new crew then takes the island over from the logged stores. | `restart` |

Time stops short of an event that needs a host which is away, until that is back or a new crew has the island. Under `--slowdown` it cannot, so an event that found all its nodes down runs late.

An owner that was frozen skips nothing, and counts as cut off. A spread island always goes on from its log, never from a disk. If a helper leaves, or is back within 3 s, no controller misses a round. Time also waits for one that is heard, but whose records are over a second late. It is left out after twice `--wait`.

On a host with over 60 controllers a core, time that waits runs them at a lower priority, so that they cannot hold up a takeover, an order or its leaving.
