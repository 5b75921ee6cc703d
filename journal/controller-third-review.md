# The third review of the new controller

## The problem

After 0.2.0 (5c4f6d0) the controller got a signature check of its own, readings that are parsed once and shared, tags that the virtual engine
works out lazily, and changes to self-doubt and to the law. This review read all of `control/`, the curve and hash in `_native/`, and the
virtual network, up to 85ca371. It wrote none of them, nor [the first](controller-review.md) or [second review](controller-second-review.md).
The plug-ins are in `tests/attacks/odd_attacks.py`, and the kept tests in `tests/attacks/test_attack_coincidences.py`.

No attack got an honest node marked `hijacked`, broke `hold` or `stale`, or crashed a controller. The new fast paths held.
Every break below was run at 5c4f6d0 too. Only two are new, and both come from this review's own mends.

Most share one cause. The law takes for granted that a reading crosses the island in 50 rounds, and a record likewise, but nothing
reserved the room for that in a datagram. With 33 healthy nodes of 64, one reading that runs out is enough: the liars then choose
the point nearest to nominal. So every way to fill or narrow a link is an attack on `range`.

## What worked, and its mend

| attack | result | the missing invariant, and the mend |
|---|---|---|
| `f` liars get themselves isolated with the longest evidence. Each accuser has one healthy link, which loses 19%. | **`caught`:** the island took up to 68 rounds to leave them out. 0 of 12 seeds at `f` = 1 and 2, 2 of 6 at 3, and 4 of 6 at 4. | A liar must not choose what its record costs, on the first link either. The bare record goes ahead (338248b). |
| A healthy node, or its only neighbor, is reinstated around a load step, beside a neighbor that is down or dawdles. | **An overload with no cause,** to 1.35 for 30 to 40 rounds, in 8 of 8 settings. An order does not restart the 50 rounds of promise 7, as a pause does. | A node that never stopped has lost no record, so it waits for none, and its neighbors keep their grace (af378e3). 0 of 8. With the neighbor down, the bus still sags for some 25 rounds, as it does with no order. |
| 31 of 64 nodes sign a voltage that is 0.04 high in every turn, and each signs one slander with 2,000 bytes of evidence. 8 hops, 19% loss. | **`range`,** by 0.016. With true voltages it broke `agreement`, by 7.7 tolerances. Evidence filled healthy links for hundreds of rounds, and left two readings to a datagram. | Spare evidence takes only the room that readings leave (6fff0c3). |
| The same with 340 bare slanders, whose reasons have 130 bytes. This got round the last mend. | **`range`,** by 0.003, at delays of 0 and 2 rounds. Not at 5% loss, nor with reasons of 39 bytes. | Whatever no healthy screen signs yields to readings too (88cbb6f). |
| A tripped node's voltmeter breaks, and two liars slander it. It is compromised, so `f` does not bound them. | **`caught`:** it stayed `suspect`, and was never `faulty`. | A node's doubt of itself outranks others' records (44979ef). |
| `Odd`, from round 0. | **`range`** in rounds 2 to 5, in 5 of 1,000 schedules at 338248b. The judge of 5c4f6d0 had excused the three that were tried there. | Found and mended independently (00006eb): every node is awaited at the start. All five pass. |

## What works, and is not mended

Each is a strict `xfail`, but for the first two, which c30d28c mended after the review: an accuser's own records never wait,
and a datagram without records takes as many readings as its receiver can check.

- **A healthy node's records that wait for readings,** new with 88cbb6f. A node that has truly isolated over `f` liars counts as a slanderer.
  If it is a hub of 32 and equivocators keep its links full, its records do not leave. It lost its disk 60 rounds later, and **`durable`** broke in 3 of 4 runs,
  against 0 of 4 at 5c4f6d0. A record must not wait on a link of its own accuser. With `Offer.can_wait` false for those, the two that were retried held.
- **A hub.** The quotes of 32 neighbors leave room for two readings in a datagram, and a lost one is resent only when the log has drained.
  With the built-in `byzantine` on 31 of 64 nodes and links without delay, `range` broke toward nominal, by up to 0.016.

  | the hub's links | loss | `range` broke in |
  |---|---|---|
  | 32 | 0 | 0 of 1 |
  | 32 | 0.05 | 3 of 3 |
  | 24 and 28 | 0.05 | 0 of 4 |
  | 24 and 28 | 0.19 | 4 of 4 |
  | 16 | 0.05 and 0.19 | 0 of 4; but 1 of 1 at 0.19 if 21 of the liars equivocate |

  With room for at least six readings (`_FEWEST_READINGS`), `range` held in 7 of 7 runs that had broken, and `agreement` in 6. A hub's datagrams
  then fragment. That cost was not measured.
- **A bare majority on the slowest links.** Over 8 hops that are each 5 rounds late and lose 19%, `range` broke by 0.010 with no congestion.
  An entry that has run out could stay awaited for longer, but a minority piece must agree within 200 rounds.
- **Half of the island lies.** Promise 7 protects converters from any number of liars, but the fuzzer and the search stop at a minority.
  Of 300 random islands of 3 to 9 nodes, 61 overloaded an honest converter with no cause. With the strides of 00006eb it was 23, up to a share of 1.19.
  With uneven loads it was 21 of 300, and one stayed at 1.04 for good. With the largest minority and the same tactics it was 0 of 499.
- **A doubt that is signed late.** It lasts 130 rounds at its doubter, and 130 more wherever the next reading does not come. Behind a cut,
  a mended node was `trusted` again after 205 and 240 rounds.
- **Neighbors that relieve each other.** A node's one healthy neighbor is hijacked as another wakes and joins. The node must hold, and reached 1.34
  for 42 rounds. The judge calls it free, as it was always beside some healthy neighbor. If promise 7 means the same one, this has a cause.
- **A lie of one round that meets its observer's reinstatement** is sealed with the old key. Screening it would let the observer's own malware frame a neighbor.
- **Two faults that cancel on the droop line,** at a bus with one line: 0.021 in voltage and −0.42 in current. With two far ends the node doubts itself.
- **A record that was heard only bare,** new with 338248b. If its accuser loses its disk 2 to 4 rounds after the isolation, the evidence is gone, and the liar
  stays `suspect` for good. At 5c4f6d0 it was `trusted`. The judge counts a neighbor as told only after 50 rounds, so the test reads the verdict itself.

## What did not work

| attack | result |
|---|---|
| 212,100 signatures with extreme secrets and nonces, torsion in either point, unreduced scalars, and lengths at the hash's block edges. Each went through both kinds of arithmetic. | Always libsodium's verdict. 61% were valid. |
| 2,700 random schedules on 4 to 9 nodes. Liars sign readings with NaN in the signature, several signatures for one payload, negative zeros and −113, and records with wrong lengths and one label; or they slander, bloat or lie plainly. Orders, crashes on every disk, pauses, trips and slow disks fall within 12 rounds of a hijack's start or its order. | The five breaks at start-up and one lie that met a reinstatement, and no false alarm. The last 1,700, at 9d52fc1 and 85ca371, broke nothing. Some 18% had an attack that told no lie. |
| 900 of those again, with no reading shared, every tag worked out and the nodes in order. | The same tables and stores, bit for bit. |
| A relayed copy that differs only inside a NaN. | Its relay alone is isolated, and `explain` agrees. |
| Three live runs of `Odd`, with a pause, an empty disk and two orders. | No promise broke. |
| Starving the six checks a round: 31 of 64 nodes sign twice in every turn, at 5% and 19% loss. | Nothing broke. That is under two checks a round; the link runs out first. |

The judge of 5c4f6d0 called `stale` broken in 33 of the 300 runs with a false majority, and today's in none. In the seven that I read, a healthy node
was `faulty` by its own word, with no lateness involved. So the change to the judge follows the promise.

## Wrong guesses

- I expected to starve the checks, and to find the shared readings unsound. The queue holds one reading for each origin, and the cache compares bits.
- I took the congestion for the cause of the break on slow links, until the run without it broke too.
- I proposed that crowded accusers yield to readings, as no healthy node is crowded. That holds only inside the assumptions, and `durable` has none.
- Records with one label can spoil each other's assembly. But a liar can share a label only with its own, so I did not pursue it.
