# The law, clause by clause

[The manual](../docs/controller.md) gives the law as a user needs it. This is every clause with its reason. The entries on the
controller in [the index](README.md) say which failure led to each. `PULL`, `LIFT`, `BOOST`, `SHED` and `SAG` shorten names in
[params.py](../src/gridsieve/control/params.py).

## Sensing

A *sample* is what a node's sensors read in one round. At a limit, or tripped, a node takes as its share `s` what its droop line
asks for, `(u − v) / d`. So PV under cloud needs no special mode that a liar could claim. A [meter](../docs/scenario.md#meters) runs as a
converter that is always tripped. It counts in the safe intervals below, but not in the aim or the offset.

## The board

A node signs a *reading* when its values have moved, and on a heartbeat: its voltage, share, line drops and
[doubts](../docs/screening.md#doubts). Each has a number, its *turn*, which limits their rate. In an island of over 16, a small move
waits longer than a large one, and the nodes sign their first readings one after another. Until a neighbor's first
has come, its messages are held to Ohm's law in its place. Every node passes on each node's
latest reading, and keeps it for 130 rounds; two with the same turn cancel each other. So connected nodes hold the same
*board*, and a liar controls only its own entry. Leaving out named and isolated nodes, each node computes three figures from it:

- The **aim** for the share is the converters' median. With meters, it is kept within 0.0025 of the median of all nodes.
- The **offset** is the mean of the converters' voltages, each less this node's own in the same round. A missing voltage is
  rebuilt by Ohm's law from the far ends of its lines. A disputed one is drawn toward the median: halfway if an undisputed one
  bears it out and undisputed lines tie it to over half of the island, and else as far as any of its far ends would put it.
- A **safe interval** is what remains of the voltages, or shares, after dropping as many from each end as the island can have
  liars. Where that leaves the aim out of a node's reach, *the links vouch*: it drops only as many of the others' shares as could
  all be false, given the links, `f` and the proven liars.

## Estimates

With `x_j` from each of `n` trusted neighbors, for voltage and share alike:

    x ← x + (Σ (p_j − x) + w (input − x)) / (1 + n + w)        p_j = x_j, clipped between x and the aim

The voltage's aim and input are `v` plus the smoothed offset. The share's input is the aim, but no further from `s` than
`REACH_SHARE` plus the *lasting gap*, a running average of the node's distance from the aim. A neighbor can hasten a node toward
the board's figure, and never lead it away.

**Range.** The reported estimate is clipped to what the safe intervals and the node's own samples spanned in the last 60 rounds.
Liars are a minority, so some healthy node read as low as the low end, and one as high as the high end. No reading is over 130 rounds
old, so that was within 200. A reading outlasts its fault, so what the links vouch for counts only after 130 rounds.
The voltage may also go toward nominal, as far as [no healthy majority could contradict it](range-wins.md#missing-readings). Without such a majority, that is the promise's one exception.

## The setpoint

    Δu = PULL g e_s + lift (LIFT d e_v + BOOST (e_v beyond SAG))        e_s = x_share − s,  e_v = 1 − x_voltage

`g` is `d`, or more behind long lines. `e_s` counts only as far as the safe interval, the lasting gap and the neighbors' pull bear
it out. Otherwise all converters would lower their output together after a load step. The links bear out one more `REACH_SHARE` at most,
`e_s` adds at most `STRIDE_SHARE` to the lift, and `e_v` counts beyond `SAG` only as far as the node's own bus is off that way.
So no deceived converter outruns the others' filters. `lift` moves smoothly to 1 with over half of
the island on the board, and else to 0: a minority's board may be all lies. It is also 0 while a node doubts its own sensors, on
which its offset rests, and `e_s` then counts for about `REACH_SHARE` at most. A minority with sound sensors keeps the boost for the part of `e_v` that is
within `2 MARGIN` of the limits or beyond. With a noisy ammeter, the part of `e_s` that could
be noise counts for less, so that the true share wanders by under `MARGIN / 6`.

**The rest point.** At rest all nodes hold one board, so their estimates are equal. Then `Δu = 0` at the median node, whose `e_s`
is zero, gives `e_v = 0`, and so equal shares. `gridsieve check` computes whether the linear loop around that point is
stable on your island.

**The filter** then clips `Δu` by the node's own sensors, so no message can switch off the protection of its converter, its bus or
a bus without a converter. Each clip overrules those before it:

1. The far ends of its lines, and then its own bus, stay `MARGIN / 2` inside `[limits]`, unless the converter cannot help.
   Toward another converter it counts only the drop that `line_error` leaves sure, and none if it doubts that end, as its own line
   sensor may be broken. A node that its far ends outvote counts no line.
2. Its share stops `2 MARGIN` under the limit, and covers at most `SHED` of the way there in a round. Above that it sheds load: twice as
   fast up to the limit, and beyond it too if the converter lags.
3. It sheds no more once its bus is `3 MARGIN` outside the limits, as that would only bring the bus down.
4. The setpoint stays within twice the voltage limits, plus the droop.

## Commit, then act

A moving setpoint is committed every 48 rounds,
and in each round once the last usable neighbor is late, so that a hold undoes none of the filter's work.
A pause does not make a commit overdue, unless the disk then fails.
No node can know that its disk is old, so every start [waits for the neighbors' records](../docs/screening.md#isolation).

## On the wire

A datagram is a row of doubles with a SipHash-2-4 tag: 344 bytes, 24 for each neighbor quoted, and 128 for each Ed25519-signed reading.
It fits in 1,400 bytes for a node with up to eight neighbors, and in 2,048 for any. The update uses only the four basic operations, so
every machine gets the same bits.

## Doubts and restarts

A node doubts its own sensors if they miss its droop line by more than their stated errors, suddenly or on average, or if the newest readings of more
far ends than can be wrong contradict its voltage. One broken line sensor names nobody. A fault that another sensor's error would hide is flagged only once
if it begins later, since a repair looks the same.

A joining node waits 40 rounds, not 56, if it or a neighbor is near a limit. A new key alone makes it wait for no records. Until a returned record's evidence
arrives too, the liar is `suspect`. A reinstatement goes to every node directly, as a liar could withhold it, and voids all that the old key signed.

## The survey in full

This is how it stood at 0.5.0, beyond [the manual's outline](../docs/controller.md#what-a-node-may-report).

An end is kept until the oldest reading on that board is 190 rounds old. A reinstatement clears all ends, and so does a new sample from a broken node that had been repeating its last sound one.
A node takes a survey every 1 to 10 rounds, and less often the larger its island is.

A node that trusts no neighbor has nobody to agree with, and keeps to its own samples.

A false reading can outlast the fault of its sensor, and could then pass for a second liar. So in a survey each node counts only for what it has said from before one moment until after it.
Two moments are tried: the dates of the oldest and of the median reading. A change of one step of a stepped sensor counts as none.

The same survey gives the voltages that every node on the board may report, and each keeps its voltage estimate among those. So connected nodes agree.
For that, a survey takes a node for a liar only once more than `f` have isolated it, and never on this node's proof alone. On links that are not robust, nodes aim half way between ends that cross.
A jump of the board's median reaches the nodes in different rounds. So the reported share follows the last `REACH_SHARE` of a jump by 12% a round, and the rest at once.

In an island of over 66 nodes, a reading can be far behind its node. So there each counts as having moved by up to twice as much as this node's own voltage has since.

If there are none, a voltage may go as far as nominal, unless a healthy majority could contradict that. A missing node counts toward such a majority while it could be that many links away, if other readings come nearly as late.
On robust links that happens only while nodes are missing, and a node goes no further than to meet the others. A missing node may be only far away, along a path of healthy nodes. So as many nodes as that path would have, 15 at most, can contradict a voltage too.

## The clauses of 0.5.0

Where these differ from the sections above, these hold.

### The sample and the board

A *sample* is what a node's sensors read in one round. A converter at a limit takes as its share `s` what its droop line
asks for, `(u − v) / d`, so PV under cloud needs no special mode that a liar could claim. Near its limit it leaves out what the voltmeter's noise could add, so that noise does not free it, as far as its rating has room. A [meter](../docs/scenario.md#meters) runs as a
converter that is always tripped. Where the data sheet states much noise or coarse steps, a node signs a running mean of its share, and bases its estimates on such means. A voltmeter's step counts as a span, so a flip at its edge moves little.

- The **offset** is the converters' mean voltage, less this node's own in the same rounds. A missing voltage is
  rebuilt by Ohm's law from the far ends of its lines, and a disputed one is drawn toward the median.
  If a bus would be within a `MARGIN` of `[limits]`, the offset leans by up to half a margin. The mean then yields that much, before the filter parts the shares.
  It leans by up to 0.009 to suit converters whose readings say that their disks forbid them to move. The two leans do not add up.
  A change of the offset that takes the mean's error well beyond `SAG_VOLTAGE` counts by 0.0005 a round, so that a lie cannot start one node's urge all at once.

A node that runs and has samples signs a reading every 80 rounds or sooner, or up to 3 rounds later if it is short of time.
After a restart it may have to wait for its next turn, which is at most 27 rounds away in a small island and 49 in one of 64.

### The estimates

Here `w` is `INPUT_WEIGHT`. For the voltage it is at least `1 + n` times the greater of 0.1 and `2 d`, so that many links or a steep droop do not make the loop ring.
Its aim and its input are both `v` plus the offset, and beyond `SAG_VOLTAGE` they lead by as much as the estimate trails. For the share, the input is the aim, but a sudden
gap to it counts for at most twice `REACH_SHARE`. What both the aim and the node's own share show beyond the filter's limit is in the estimate at once. The clipping lets a neighbor hasten a node toward the board's figure, but never lead it away.

### The gains

    Δu = m (a g e_s + lift (b h e_v + c (e_v beyond SAG_VOLTAGE))) − k (u − r)        e_s = x_share − s,  e_v = 1 − x_voltage

The gains `a`, `b` and `c` are `PULL_PER_ROUND`, `LIFT_PER_ROUND` and `URGE_PER_ROUND`, and [gains.py](../src/gridsieve/control/law/gains.py) derives the rest from the island:

| gain | is |
|---|---|
| `h` | `d`, up to 0.1 |
| `g` | `h`, or more behind long lines |
| `m`, `k` | 1 and 0 up to a lag of about 1.5 rounds. Beyond, they make the converter's reference `r` move as it would at that lag. `m` is at most 10, and 1 on a [rig](../docs/firmware.md), which may be quicker than stated. |

A converter at a limit moves as a free one's reference does, so a move that all make together changes no share.
[gain_schedule.py](../src/gridsieve/control/law/gain_schedule.py) decides how much of each error a node acts on:

- `e_s` counts only as far as the board and the neighbors' newest shares bear it out. Otherwise all converters would follow an old aim together, which only moves the voltage. In an island of over 66 nodes, an eighth of it counts besides.
  It counts for at most 0.1, and for a converter with much of the island's rating for as little as half of that, so that the others' filters keep up.
- What may be the ammeter's noise counts for less, as long as no error has lasted, and an `e_v` under half a margin then does too.
  Where the droop line has less noise than the ammeter, `s` comes from both: the ammeter slowly gives the droop line's offset.
- While the board shows a bus near a limit, the lift is up to three times as strong, and at the limit up to a `MARGIN` of `e_v` counts twice.
  Beyond `SAG_VOLTAGE` that lasts until the node's own bus gives it a stronger urge.
- A node that steers only once in each round trip to its converter lifts by as many rounds as it has waited.
- `e_s` counts for a twentieth more for each sample that the node has just missed, up to ten.

Beyond that, `lift` is 1 while over half of the section is on the board. It fades to 0 otherwise, since a minority's board may be all lies, and also while the node doubts its own sensors.
A minority's free converters ignore an `e_s` within the noise. It still answers a mean within two `MARGIN`s of `[limits]` or beyond, as far as each node's own bus shows it.

At rest all nodes hold one board, so their estimates are equal. The median node has `e_s = 0`, so `Δu = 0` there gives `e_v = 0`, and then all shares are equal.
`gridsieve check` computes whether this point is stable on your island.

The others' filters must keep up with a move, whatever liars ask for. So a *ramp limit* lets a node shed load by at most what moves another converter's share by 0.015 a round, and take it on too slowly to cause a jump.
The limit begins 150 rounds after the node joins, and only its own sensors can lift it.
They do so for 30 rounds when the grid pushes it along its droop line, by what would move the stiffest converter's share by 0.1 within about 10 rounds.

### The filter

A safety filter clips the move before `m` and `k` act. It uses the node's own sensors, so no message can switch it off for the node's own bus, or for its converter unless all others are as loaded. Each clip overrules those before it:

1. The far ends of its lines, and then its own bus, stay half a `MARGIN` inside `[limits]`. A line sensor may be broken, so with a majority on the board
   a far end counts only while the mean is two margins inside the limits and the aim 0.1 under the limit, or if it restores the mean.
2. Its share stays two margins under the limit. If its bus sags and the estimate says that all are as loaded, it may give more, since raising the voltage lowers every current.
   That exceeds the limit only while its bus is outside `[limits]`, or once the board shows every converter full at a mean that low and its own bus has been as low, with at most the droop's part of them missing, and for as long as their current falls as the voltage rises.
3. It sheds no more load once its bus is three margins outside the limits, as that would only bring the bus down.
4. The setpoint stays within twice the voltage limits, plus the droop.

### Replays

Honest neighbors of a replaying malware quote old words too, and the controller underneath must not accuse them. So a node acts on such a quote only if
its sender also contradicts itself, as by a lease of another age, or another message quotes that round truly. A node that has restarted does not know its older words.
For 1,024 rounds it takes any false quote for those, if the message's new gate is not the one that its figures give.

A message *goes on* from the sender's last one, or from that of its last [beat](../docs/controller.md#links-at-rest). A repeated message needs a second sign too, one that false readings cannot give:

| the sender's sample | the second sign |
|---|---|
| is sound, from a voltmeter with noise and no steps | The message does not go on from the sender's last. |
| is any other, and so may come twice | The message is the last one again, and does not go on from it. Or it quotes nobody, and does not fit its new gate. |

### Doubts

Doubts travel in signed readings. A node signs one for as long as its cause stands, and until that is 60 rounds old. It signs a doubt of its own sensors until they have been sound
for 27 rounds, and stays `faulty` for 130. Far ends can outvote it only if they are known to have been at odds with it at one time: each must have said so again since the last one began. A far end's other lines measure the same bus, so the nodes beyond it help to outvote a node, once that far end has repeated itself too. All of these sign a fresh reading for that.

At a small droop, an ammeter's noise hides within the data sheet. It shows over some 20 samples, because the miss of the droop line follows a false move of the current and not a true one.
A drift that hides within the data sheet shows as a change from the usual miss. A node stores that with its setpoint, so the drift adds up across a pause or a restart.
Only about two thirds of a drift that would be marked are carried over, because the change may also be a repair.

### Leaps and ripple

The current there includes the capacitor's, and the setpoint has passed the stated `lag_ms`. A sound converter therefore misses its line only while something changes, and a broken sensor's miss stays.

A ripple that only the ammeter shows is told from noise by being a steady sine. A load's brief, random spikes are not.
[No rule can do better](../tests/control/test_two_transient_worlds.py) in these three cases: sound and broken sensors then give the same samples.

A true leap of the current shows in the voltage or in the lines, and a true leap of the voltage comes with a current. A node does not steer by a leap that only one sensor shows, and doubts itself if such leaps keep coming.
Nor does it steer by a sample that is off its droop line as the converter leaves a limit.
Ohm's law gets more room while a line's current moves, and is judged one round later. A converter at a limit is not held against its droop line. Nor is one whose grid has rung up, so that its voltage keeps leaping by 0.05 along with its currents.

### Records and joining

A node signs its proof as an *isolation record*, and syncs it to disk. It leaves the accuser only with its evidence, and the accuser's neighbors store copies.
From them it spreads over the island. The evidence follows on the links' [beats](../docs/controller.md#links-at-rest). A node checks at most six such relayed records in a round, and its neighbors take turns, so slander cannot make a round long.
A node that starts is `joining` until its neighbors have handed back the records that it lacks. It waits 30 rounds for a silent neighbor, and at most 56 from the first that it hears.
If a pause outlasts its doubt of its own sensors, it is `joining` until it has had 40 sound samples, or an unsound one.
After a mere pause it has lost no record, and does not wait.

A message is *timely* if it is read at most 10 rounds after it was sent. A neighbor is *silent* once its last timely message is over 17 rounds old.
A stall of its own host can hide the next one, so a node then waits a little longer, within the 20 rounds of [`hold`](../docs/promises.md#hold).
