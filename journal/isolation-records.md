# Isolation records, and a new key at each reinstatement

An order [now ends an isolation at once](self-doubt.md#an-order-and-a-write), without waiting for the disk.

## The problem

At 199df50 an isolation went no further than its observer's neighbors, and an order changed no keys. Three short attacks used that.

| attack | what happened |
|---|---|
| Lie plainly to all neighbors but one | The spared one passed on the liar's readings for good, and those who had isolated it counted them. |
| Hand the signing key to an accomplice, and get reinstated | The accomplice signed an isolation "by" the cleaned node, which took it as its own and isolated an honest neighbor. |
| Backdate a false isolation | `explain` took the date, found its signer honest then, and passed invented evidence. |

And 800 hijacks and reinstatements filled the stores.

## What was built

A record is *current* while both of its nodes have the generations that it names. That one rule replaces format 1's ranks and
reinstatement notices: an order voids what was held against a node and what its old key signed, with nothing to withdraw.

| choice | why |
|---|---|
| A generation is the order's round plus 1, not a count | An injected order needs no knowledge of earlier ones, and a record shows since when its key counted. |
| Link keys by X25519 between the current signing keys | No key must be handed to a neighbor. The MAC then does the work of the old "cleared at" rules: nothing sent before a cleaning is even read after it. |
| A node that does not hear a neighbor ends its datagrams with its own order | A neighbor that missed the order can open no datagram, but an order proves itself. |
| Each end lists topics and versions while digests differ | It has no state to lose in a restart. A log with receipts, as for readings, would send every record again after each restart. (Not built.) |
| A bad record is never held against its relay | Pieces are matched by the start of the signature. A liar can sign two records that share it, and an honest relay that restarts between them would look guilty. |
| A node stores its own records, its neighbors' and the orders | The rest can be had again. Void ones are only *retired*: the store gives them up when it is full, so old evidence lasts as long as it can. |

800 hijacks and reinstatements on 6 nodes now hold every promise that they test. A store ends at 11 MB, of which a handful of
records must stay.

## Three wrong guesses

I first flooded whole records, since evidence is usually 450 bytes. `garbage` makes it 2 KB, and with 20% loss the fuzzer found records
that took 58, 79 and up to 100 rounds to cross an island, where 50 are promised. A record now signs a digest of its evidence (597a796).
It is about 110 bytes without it, and six fit in a datagram.

Then I guessed that evidence need go no further than the accuser's neighbors. That broke `durable` in 13 of 2,500 fuzzed runs: all who held
it lost their disks together, and the bare record came back from farther away and took effect. Evidence now follows its record over
the whole island, last in the queue and in memory only, and a node acts on its own record only when that is whole.

I kept the old waits for joining: 60 rounds after the last record, and 120 in all. But promise 7 now counts on a converter that has
been beside a healthy neighbor for 50 rounds, and one stayed `joining` for 70 while it was overloaded. There is now one wait of 56 rounds. That still outlasts a keeper that is deaf
for 50, and leaves 14 of the 20 rounds that an overload may last.

## Whose word is it?

`explain` needs a time that the signer did not choose. A row of `verdicts.parquet` has one. A record without a row has the round in
which a store first wrote its page. If malware had held that key by then, the record counts for nothing, whatever it says. This also
works on folders of format 1, where a key stays exposed for good. A proof that holds against a node that told no lie is reported as invented.

## The order in which records travel

A record spreads ahead of its evidence. A node's own records come back to it first. Those of a node that has accused more than `f`,
or with a longer reason than the screen's, travel last, so that slander holds up no true one. Void records stay in a store until it needs the room.
