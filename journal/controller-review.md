# The first review of the new controller

[A second review](controller-second-review.md) attacked these mends. A liar that is left out [now stays `suspect`](self-doubt.md) while silent.

## The problem

The fuzzer and the search vary what the built-in attacks can do, so they find nothing that their authors did not think of.
This review read all of `control/`, `keying.py` and `explain`'s reader of format 2 at e925b13 and f1a1835, without having
written any of it. Each idea became a plug-in or a fault schedule, and was run. The plug-ins are in
`tests/attacks/crafty_attacks.py`. The kept tests are in `tests/attacks/test_attack_protocol.py` and `tests/control/`.

The proofs and the arithmetic held. Nearly all that broke was in the protocol around them, at a reinstatement or in
the exchange of records. The fuzzer reinstates seldom, and its liars sign few records.

## What worked, and its mend

| attack | result | the missing invariant, and the mend |
|---|---|---|
| A node hears its own order from a neighbor 2 to 4 rounds before the operator gives it its key, and then a load steps. | **An honest neighbor is `hijacked`** in 4 of 12 timings, for echoing a gate stamped with the old key. Run on the controllers alone, as the virtual engine hands over every order at once. | A stamp is under the key that checks it. The gate was renewed on a new generation, and is now renewed on a new key. |
| `Leak` and `Heir`: a liar gets an accomplice's key, and withholds the order that voids it. | **`range`:** three of five entries were false, and a share estimate was −1.0 against 0.10 to 0.57. | No liar may stand between a node and an order. The operator hands it to the whole island, not only to the neighbors. |
| A node is driven for 5 rounds and reinstated, behind a liar. | **`range`:** its memory of safe values held its own samples from while it was hijacked. 1.012 against at most 0.993. | Nothing from before joining is current. The estimator starts afresh. |
| Seven accomplices sign 12 slanders, chosen by Gaussian elimination. | **`durable`:** the keeper's digest, an XOR of public marks, equals an empty disk's. The isolation never comes back, and the liar is `trusted`. | Nobody but a link's ends can work out its digest. It is a keyed hash of the list. |
| `Libel`: 15 accomplices sign 225 slanders with the longest reason. | **`caught`:** the island left a liar out after 72 rounds, not 50. **`durable`:** a lost isolation was not back in 100. | A healthy node accuses at most `f`, so the records of one that accuses more go last. Now 6 rounds. |
| `Flicker`: a node's only neighbor says that it is joining in every other round, or sends one late message in 12. | **An overload with no cause,** to 1.12. Each hold threw the node back on a setpoint from before a load step. | A hold undoes none of the filter's work. A joining neighbor gets the same 7 rounds of grace as a silent one, and a node commits in each of them. |
| A disk that takes 50 rounds, and a commit of the unchanged setpoint in the round of its first move. The fuzzer of 199df50 found this one. | **`durable`:** 101 rounds between commits. | A commit starts after a round's move, never just before it. |
| 31 of 64 nodes sign two readings for each turn, at 19% loss. | `agreement` broke in 2 of 4 runs, once by 21 times the tolerance. A datagram carried one pair, and all readings queued behind the pairs. | It carries as many as fit. Now 1 of 4 breaks, by 1.3 times. |
| 100 datagrams in a round, each with a forged reading. | 101 signature checks in that round. | The forger is accused at the datagram, not at the end of the round. |
| `Stub`: a body of 6 bytes, whose tag completes the sender's index. | `explain` called true evidence false, and exited 1. | The tag is not stored, so a body that short names nobody. |
| `Libel` with newlines and an escape in its reason. | `explain` printed the slanderer's own "The proof was redone from these bytes, and it holds". | A reason is made printable when it is parsed. |

The same 1,000 seeds of the fuzzer, from 7100000, failed 10 times before these mends (f1a1835) and 8 times after (e2f1f9f, without the
one for the slow disk). The 8 are among the 10, and are all of `agreement` or a bus. A small change of the filter landed in between.

A second try of `Flicker`, in 150 random forms beside false readings, overloaded nobody. In 10 it parted the others' share estimates by
0.005 to 0.006, which was not traced. In 5 the judge called `durable` broken, wrongly. The filter moves in
equal steps from the held setpoint, so a write that was still out had the bits of an old one. The judge now allows any setpoint since the last commit.

## What works, and is not mended

Each is a strict `xfail`, and docs/promises.md lists it.

- **Keys of liars that are down.** Two liars hand over their keys and crash, and a fourth is hijacked. Liars are two of the
  five that run, so `range` is owed, but they sign four of seven entries. A healthy node sees just what it would if
  those four were healthy and its own side lied. The assumption would have to count the whole island.
- **A mended sensor and a new liar.** A tripped converter cannot check its voltmeter. Its false reading lives for 130 rounds, and
  a liar that starts at the repair withholds the next. `range` broke by 0.00013, in 1 of 12 settings. The assumption would have
  to count a mended node for that long, as it does for `suspect`.
- **A chain of 64 with every link 5 rounds late.** Readings run out after 21 hops, so a node takes its piece for a minority, and
  a liar draws its voltage toward nominal: 0.0002 outside. Dropping that point on islands of over 8 hops would not mend the kind,
  since a liar's own links can make the span short. Dropping it when readings come late would hand each liar a switch.
- **`Flicker` on a disk of 45 rounds.** Every commit lands during a hold, where promise 3 forbids adopting it. Disks of 1 to 20
  rounds held. Only a timer on leaving the hold would mend it.
- **A liar that is left out and falls silent** is `stale` at its spared neighbor, where promise 6 says `suspect`. Promise 4 wants `stale` for
  a silent honest node that over `f` liars have accused, and the two look the same. Two fuzzed seeds, 7100021 and 7100025, met this in the
  round in which a cut ended. There the judge was wrong, and it now waits 10 rounds for a message to arrive.
- **Two nodes behind `Heir`** keep their range now, but their share estimates part by 0.008. That is the known limit of small pieces.

## What did not work

| attack | result |
|---|---|
| `Hoarder` replays old readings, records and datagrams, through 400 random schedules of hijacks, reinstatements, sensor faults, pauses, cuts and restarts on every disk. `explain` ran for each node in a quarter of them. | No false alarm, and no complaint from `explain`. Twice a `forge` of 2 rounds went unmarked by one neighbor, and the forger was reinstated a round later. One of the two went away with the joining gate. For a plain lie the judge drops the duty at a reinstatement, and for a forgery it does not. |
| An old slander and a new one, with a neighbor cut off at the order. | Nobody was left out. |
| A slanderer goes down, and a second one starts. | The victim is left out, but the judge rightly counts both against `f`. |
| Malware commands a setpoint of 10^6, −5, infinity or NaN. The node is reinstated, with and without an empty disk. | Nothing broke. |
| 30 reinstatements in 600 rounds, with restarts on four kinds of disk and two slow ones. | Nothing broke. |
| 10,000 records with NaN, infinities, negative zero and huge counts in their evidence, read by `explain` under four policies. | No crash. |
| HTML in a slanderer's reason. | It does not reach the report. |
| Six runs of extreme values, garbage and replays, compiled and uncompiled. | The same rounds, verdicts and stores, bit for bit. |
| Live: six records with bad signatures in each datagram; 500 copies of a datagram a round; 60 of 60,000 bytes. | The victim stayed `ok`, heard its honest neighbors, and ran 399 or 400 of 400 rounds. It was late by 0.55, 1.2 and 2.0 ms at the median, against 0.35. Bad records cost up to six checks a round for good, as they prove nothing. |

These were only reasoned about. A `share` limit over 1.5 would make the controller's clip of the setpoint tighter than the
filter's, and so prove an honest node wrong; the scenario's reader refuses it. Keys differ by island, so nothing replays across
them. The pieces of records, the queue of checks and the store are all bounded by the island's size.

## A replay of the whole message stays `suspect`

At 199df50 `replay` with `plays = "message"` was isolated, through signed quotes. One rule would bring that back: a neighbor's quote of this
node must be what this node said in that round. It was not built. It would be the only proof that rests on the observer's memory, so
`explain` could not redo it. It would hold against an honest plug-in that edits its quotes. And a liar that keeps its quotes fresh passes it, so
it stops nothing that `forge` cannot do.

## Rules and owners

Eleven rules were switched off in turn, and `tests/control` was run against each.

- Needed by a test: readings that are ahead of the samples, the doubts of an excluded node, and a new gate and digest under a new key.
- Now given a test: an equivocator's doubts do not count; one signature check a round for datagrams without the link's key; a
  node's own records are not held back for it.
- Needed by none there, and still in: the unsigned entry of a node that has no turn; the lot that orders equal offers; the 50 rounds in
  which doubts of a cleaned node are ignored; no hastened commit on a failing disk.

Who is left out was kept twice, and is now on the board alone. What is left of that kind:

- `Doubts` copies `Isolation.excluded`, and each `Neighbor` copies both. The board is written by `Flooding` and by `Links`.
- No controller reads `Message.serial`, which costs a word in each datagram. `Own.pinned` and `Own.said` serve only plug-ins.
- Six tunables lie outside `params`: `_RETRY_ROUNDS`, `_DRIFT`, `_CREEP_STEPS`, `_STUCK_SAMPLES`, `_DROP_STEP` and `_PIECES_PER_DATAGRAM`.
- With every order handed to the whole island, `Exchange.unsealed` serves only a node that the operator did not reach.
