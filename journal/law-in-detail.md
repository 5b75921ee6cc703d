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
