# An order that another event has passed

[A later design](a-late-order-is-moved-once.md) has replaced this one.

## The problem

An injected event has its round in the ledger before its owner has read it. After an outage of the store or a takeover, it can reach its island hundreds of rounds late, when an event of the file has hit the same nodes.
Another model's check from outside found this at seed 3409, and then forced it: the store was silent for one host for 4 s, so that an order for round 320 came in about 720, after the file's event of 520.

| the order | the plant or the nodes went by | the judge went by | the verdict |
|---|---|---|---|
| `load` | its planned round, so it never took effect | the same, but `events` said that it ran | `held`, where its twins on other islands broke `safe` |
| `cut`, after a `restore` | its arrival | its planned round | a false `broken` |
| `restore`, after a `cut` | its arrival | its planned round | a false `broken` |
| `reinstate`, after a hijack | its arrival | its planned round | a false `broken` |

By reading, `trip` and `line` were right only until the next takeover. A new plant gets all events at once, and sorts them by their planned rounds.

## The options

| option | outcome |
|---|---|
| Everybody goes by planned rounds. | Not built. All islands would end alike, and like the virtual repeat. But a confirmed order that has been overridden would never run, and its run would be inconclusive. |
| Everybody goes by arrival. | Not built. A controller that restarts cannot know in which round it first had an order, and a helper has it later than its owner. |
| Time waits for the store. | Not built. No round is to wait for the store, and strict time cannot. |
| **The owner dates a late order anew, and everybody goes by dates.** | Built. |

Only events that set something until another one does are dated anew: `Event.goes_by_date`. The others commute, and a hijack's beat and a crash's steps rest on their planned round.

No format had to change. The new date is a `Prolonged`, which each checkpoint already carries, so later epochs give the workers the same event. If that round turns out to be void, the next owner dates it again.
The folder has the date as a fault, a `silence` with the detail `order` from the planned round on. The judge reads it from there, so a folder of an older release is judged as it was.

## What I got wrong on the way

- I first meant the judge to sort by the rounds in `events`. But a `cut` begins there once its last node has it, and a `restore` once the plant has. With `--spread`, that turns two orders of one batch round.
- With its new date, a reinstatement is later than a hijack that still runs, and the judge took that node for honest. An order now undoes only hijacks that are over. It voids the neighbors' proofs all the same, so their duty begins anew.
- A helper that was cut off can get a `cut` after the `restore` of a later round. So a link's weather now goes by dates too.
- A segment's count of obeyed orders was taken after its frames had been cut. A kill just then would have left an order obeyed, and its date unlogged. This was found by reading, and has no test.

## What is left

- A hijack that comes after the reinstatement which was to end it does not run, and the run is inconclusive. To run it would leave a liar that nothing reinstates.
- The folder's `scenario.toml` has one round for all islands. So its virtual repeat has the order before the event that passed it.
- An injected crash that comes during another is recorded with that one's start. Its node is down either way.

## A crash that runs twice

Seed 5024 was a false `broken` of the same family. A helper logged the kill of a four-round crash, restarted the node, and was lost before it had logged that. The new crew ran the crash again, 600 rounds later.
The two runs were merged into one crash of 605 rounds, so the judge asked for `stale` from neighbors that still heard the node. Only the second run counts now, and the rounds before it are a `restart`. The same logs give `held`.
