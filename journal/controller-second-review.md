# The second review of the new controller

## The problem

A review's mends are new code that nobody has attacked. This one read all of `control/`, `keying.py` and `_native/` at 466bb20, and the
changes up to 3c4ce81, without having written any of it or of [the first review](controller-review.md). The plug-ins are in
`tests/attacks/patient_attacks.py`, and the kept tests in `tests/attacks/test_attack_patience.py`.

No attack got an honest node marked `hijacked`, got a healthy one left out, broke `hold` or `stale`, or crashed a controller. What broke
lay in the time between two facts: an order and its write, an order and the next reading, a record and its evidence.

## What worked, and its mend

| attack | result | the missing invariant, and the mend |
|---|---|---|
| Three of seven nodes sign a voltage that is 0.05 off, and a healthy node is reinstated. | **`range`,** in 4 of 6 settings, by 0.0001 to 0.001 where it first broke. The order voids a healthy entry, so the liars hold half of the board and choose the point nearest to nominal. | That point rests on a healthy majority being counted. A reinstated node now counts toward it until its reading comes, or could have. |
| A liar is reinstated, is hijacked again a round later, and lies for 2 rounds. A neighbor's disk takes 10. | **A plain lie stayed uncaught.** The neighbor still said `hijacked`, so it screened nothing. Then the order reached its disk, and the liar was `trusted` for good. | A datagram is screened unless a proof stands that no order voids. The verdict is no such proof. |
| `Murmur`: 30 of 63 nodes each accuse just `f`, so that none counts as crowded, with a reason of 200 bytes. | **`caught`:** the island left a true liar out after 73 to 91 rounds, at `f` = 2 and 3. One such record filled a datagram. | A liar must not choose what its records cost. Those with a longer reason than the screen's go last. Now 30 rounds at most. |
| The same at `f` = 4, and a node restarts on an empty disk. | **`durable`,** in 1 of 2 seeds: its own record queued behind older slander, and it turned `ok` first. | A neighbor's own records go first, after orders. |
| `Bloat`: three liars get themselves isolated with the longest evidence. Their accuser loses its disk, behind a link of 5 rounds and 20% loss. | **`durable`,** in 5 of 150 seeds: a liar was `trusted` when the wait for records ended. | Leaving a liar out needs the signature, not the evidence. The bare record now goes ahead, and makes it `suspect`. 0 of 300. |
| `Dawdle`: a liar's digest never matches, so its neighbor joins for all 56 rounds. That neighbor pauses three times in 200 rounds, each time under a load step. | **An overload with no cause,** in 5 of 12 settings, with shares of 1.09 to 1.27. Promise 7 counts on a node from round 50. | No wait may outlast the round from which a converter counts as free. Near a limit it waits 40. 0 of 12 with the first form of this mend, which waited 50. |
| The same against the only neighbor of the overloaded node. | **The same,** in 3 of 6 settings, before either mend. That neighbor is near no limit itself. | A neighbor's need counts too, and the wait leaves time for the link. 0 of 6. |
| From 87e70f8 the shares' safe interval also rests on `f` and on who is isolated. A node with a slow or full disk has isolated a neighbor, which is reinstated as another starts to lie. | **`range`,** in 12 of 12 settings, by 0.003 to 0.007 in the first round. It took the healthy one for its one compromised neighbor, so the liar's share vouched for itself. | As for the screen: only a proof that no order voids says that a node is hijacked. 0 of 12. |
| Live: 1,500 sealed but malformed datagrams a round. | The victim was 4.0 ms late at the median, against 1.8 for unsealed ones, and ran 288 of 289 rounds. | Nothing more is done for a datagram whose sender is proven already. This was not timed again. |

Seeds 7300000 to 7300299 of the fuzzer failed twice at 466bb20, and the same two with the first four mends on top. With all, at 0ff383d,
one of the two failed; changes of the law had landed in between. All were of `agreement`. The first 200 of those seeds passed both before and after 3c12b94.

I first thought of shortening every wait to 50. But a kept test has a keeper that is deaf for 50 rounds, and a liar with long evidence
gains from each round less. So the short wait applies only near a limit, and came with the bare record. A liar can claim to be near one.

The judge did not see the uncaught lie: it takes a liar that is `hijacked` already for caught. The test reads the last verdict itself.

## What works, and is not mended

Each is a strict `xfail`, and the manual lists it. The first two were run in one or two settings each.

- **A node returns as another is hijacked.** Three of nine lie about their voltage. In one round a fourth starts, and a healthy node is reconnected, or its
  ammeter mended. The healthy piece is a majority throughout, but the board has four of each, and `range` breaks toward nominal. A node sees just
  what a minority piece sees, which must agree. I considered holding the point at its farthest from nominal in the last 60 rounds. That would cover the cut but
  not the sensor, whose node doubts itself for 130, and liars could part the estimates by moving the point. It was not built.
- **Liars that have just gone down.** The first review needed stolen keys for this. Their last readings are enough, for 130 rounds:
  three of seven sign a false share, two crash, and a fourth starts. The assumption would have to count the whole island.
- **A mended neighbor and a new liar, on a thin board.** The same interval takes `f` + 1 neighbors' readings for proof that one is true. But a reading
  outlasts its fault. A tripped neighbor's voltmeter is off by 0.008 for 10 rounds, and the one liar of nine starts at the repair. `range` broke in 2 of 16
  such settings, and in none of the 12 of them that were also run before 87e70f8. So that rule widened the first review's miss from a majority of the island to `f` + 1
  neighbors. Taking it out would mend this, and give up what it gained for `agreement`.
- **Slander that looks true.** With reasons of 39 bytes, three records fit in a datagram. At `f` = 3, 90 of them held a true one up
  for 59 rounds, in 1 of 2 timings. At `f` = 2 it took 36 at most. Moving the reason out of the bare record would fit a fourth, and change the stored format.
- **A bus after repeated overloads.** In the scenarios of `Dawdle` a bus stays under its limit for over 20 of 200 rounds, without a cause. It does so
  with no liar as well. The second test of `Dawdle` at first asked for no failure at all, and passed until 87e70f8 changed the law.
  It now asks that of all but the bus, and the `xfail` asks the rest.

## What did not work

| attack | result |
|---|---|
| 700 random schedules on 5 to 9 nodes, with the largest minority. It is hijacked, reinstated and hijacked again, as soon as a round later. Healthy nodes are reinstated too, among crashes on every disk, pauses, trips, slow disks, meters up to a majority, and sensors in steps of up to 2 V and 3 A. | No false alarm, and no break of `range`, `hold`, `stale`, `durable` or `caught`, nor an incident without a cause. In the last 400, at 0ff383d, `agreement` broke 15 times by the mean voltage and 8 by share estimates. Some 10% had an attack too short to tell a lie. |
| A liar from round 0, before far readings have come. | The estimates lean toward nominal, within the promise's exception. |
| Five reinstatements of healthy nodes in 10 rounds, over slow links, beside three liars. | Nothing broke after the mend. |
| Live: 1,500 short unsealed datagrams a round, and 300 of 65,507 bytes. | The victim ran every round, stayed `ok`, and heard both neighbors. |
| Live: a dead or stuck voltmeter and line sensor, through the checksum of the shared sample. | Nothing broke. |
| `constant` with a share of −0.0, from a liar that is joining. | The bytes differ, so a first lie is recorded, but the value is true and nobody isolates it until it has joined. That run left an assumption, and was not pursued. |

These were only reasoned about:

- Reused buffers. A packet's length is checked against its counts before any word beyond the head is read, every field of a reused
  message is written, a reading copies its words, and a torn sample changes nothing.
- Bounds in C. Frames check their length and room, the live inbox holds the largest datagram, and the heap's last size class is in its table.
- Outside programs get only bounded numbers, and the screen skips only their setpoint.
- A gang of 31 that signs all 930 slanders makes each neighbor sort that many offers a round. I guess a millisecond.
