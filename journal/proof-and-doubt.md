# Proof isolates, doubt only leaves out

The proofs and the gate have since been replaced: see [one-datagram-proofs.md](one-datagram-proofs.md), and [naming.md](naming.md) for the sensors.

## The problem

No false isolation ever, and yet a forger with the node's keys must be out in 50 rounds.

`hijacked` comes only from a pure function of authenticated bytes, which is the whole argument for promise 4.
But a forger can choose its input and bounds freely, and so "prove" any estimate. A node's local load is not
measured, so any share is physically possible.

## The loser: count the time spent apart

Up to 923bc24 a forger was `suspect`, by the time that its estimates spent far from the observer's.

| rule | how it was beaten |
|---|---|
| per message, at most 4 rounds each, plus a bonus for a jump | Repeating one message for 14 rounds: 72 rounds. The bonus made honest nodes suspect after a restart. |
| per message, by the gap since the last; a long gap starts afresh | Speaking every 19 rounds: never caught. |
| the same, charging long gaps and the next in advance | Honest nodes suspect 3 rounds after a cut healed. 60 rounds when the observer had just restarted. |
| per round while the message is in use, 36 rounds | 16 late forgers and 2 honest suspects in 5,000 fuzzed scenarios. |

One clock cannot serve both promises. After a cut or a restart a census can take over 40 rounds to arrive, and
a piece without a majority waits up to 150 before it believes one. Until then an honest node stands at its own
reading, far from its neighbor's, and a forger with matching readings sends the same thing. The one must be out
in 50 rounds, and the other never.

I measured on three generators, each the fuzzer's own with other weights and mostly small islands:

- *forgers*: one burst of forgeries, restarts, pauses, cuts and load steps;
- *honest*: no liar, and a second burst of restarts and cuts long after the last load step;
- *trembling*: as *forgers*, but each forgery lasts, has up to 1e-6 of noise, and begins with no break.

A cell counts runs that broke the clause. The seeds were not used in tuning. The estimates changed between
the two commits too.

| rule | forgers: late, of 1,500 | honest: `suspect`, of 1,500 | trembling: late, of 500 |
|---|---|---|---|
| one clock (cac33e0) | 142 | 86 | 1 |
| three rules (b3f1162) | 0 | 1 | 88 |

The three rules were: an estimate repeats to the bit (honest ones carried a tremor for this); it leaps out and
back; it stays far, for 24 to 180 rounds by five conditions. The first did the work, and any noise beat it. The
second blamed an honest node in a soak run (storm, seed 6000077). The third traded one promise for the other, here
on 3,000 honest and 500 trembling runs:

| third rule, when no census covers the gap | honest `suspect` | trembling, late |
|---|---|---|
| 90 rounds | 6 | 238 |
| and 36 after one step, and faster for a wider gap | 9 | 74 |
| and in pieces without a majority too | 26 | 41 |
| and 36 once any census has both | 47 | 17 |

## The winner: the sender screens itself

The receiver cannot tell the two apart, but the honest sender knows that it is far away, for it hears the receiver.
So each message implies a *gate* (`control/gate.py`), a node withholds its estimates from a neighbor whose gate they
would miss, and one that arrives outside is proof. No clock, census or property of honest estimates enters. The
withholding node stays `trusted`, so neither side holds, and the census brings the two together as it did before.

`python -m experiments.dense_faults KIND 2300000 1000`, on seeds not used in tuning. A cell counts the runs in which
a liar was named late or never. The old screen had the forger's `noise` added for this.

| kind | three rules (923bc24) | gate (85129a7) |
|---|---|---|
| `fixed` | 1 | 0 |
| `noisy` | 187 | 0 |
| `evasive` | not run | 5 |
| `replays` | 4 | 5 |

It cost nothing that I could measure. The settling study (seed 2000001) has the same medians, and a worst case of
71 rounds for 68. A controller-round takes 1.3% fewer instructions, counted by cachegrind on two islands of 16.

What it does not buy is a name for every liar. One that knows the rule can keep inside the gate, which is `stealth`, or
withhold, and then has no estimates in use. The gain in safety is that no estimate beyond the gate is ever used, where
one was for 24 rounds or for good. A fixed forgery used to be caught from 0.004 and 0.04 by its constancy, and now any is
from 0.01 and 0.08.

| option (the first four were not built) | why not |
|---|---|
| A flag on a far estimate, or a clipped copy beside it | The forger sets the flag and still sends its value, unnamed. A withheld message has no estimate, and not what would give it away. |
| The message's bounds as its gate | They span 180 rounds of fences, so after a load step most forgeries fit. |
| A gate around the input alone | A node whose load has stepped would hear nobody just when it leans on them. So the gate spans the input and the estimate. |
| The round of the gate in the packet | A forger picks the best of the last 17 anyway, and stored datagrams would parse differently. The receiver spans them all. |
| A neighbor that withholds is not usable | Built first. Isolated nodes then counted censuses of their accomplices alone, and 9 of 2,000 fuzzed runs had true shares apart, for 1 before and after. |
| Estimates to an isolated node, whose echo names no incarnation | Built first. A forger sent that echo, and 12 of 600 dense runs were late. Now estimates under it are proof. |

### What remains doubt

A forger can echo a made-up incarnation. Its message might then answer the gate of the observer's earlier life, and only
clocks say otherwise. So it is `suspect` once it has echoed this life before, or the observer has run for 22 rounds, and until
then `stale`. That is the `evasive` row. The fuzzer does not draw it: such a node poses as one that does not hear.

I expected the gate to make the rule on leaps needless. But in a load step the gates of 17 rounds span much, and a forgery of one
message passed in 4 of 1,000 runs (seeds from 2100000). A single lie cannot continue the true messages around it, so a
small rule stays: out of sequence, and twice the slack from the message beside it. It cannot hit an honest node, whose
messages are in sequence.

A false serial number could be made a proof, but a liar can as well drop a message. That would isolate this implementation
and no other. The same goes for comparing a message with its sender's census entry, since the sender signs both.

## Replay

A recorded message sent again whole is self-consistent. It is proved by the break where it starts, by its stale quote
of the observer, or by the gate. An observer that missed the start and is not quoted has only the gate, and a withheld
message hides a start too. I added the sample's round to the message, and the attack simply rewrote that. The recording is an
honest node's output, and no proof depends on the date.

Nodes could withhold from any neighbor that they leave out. Estimates without a quote would then be proof, if the observer had sent
its own for 17 rounds. I did not build that. Four of the five misses above are single messages near a start or a load step, and
each lie was inside the gate. So `replay` sends old estimates, and the whole-message form is an option that the fuzzer does not draw.

## Long delay spikes

With spikes of 200 ms that last 20 rounds, a connected node was `degraded` in 5 of 180 runs (`spikes`, seeds from 2000000, with up
to 30 rounds in a row excused). I traced four. Each node had one link, and overlapping spikes made it 20 rounds late for 38 to 73
rounds. Until they end that is a slow link, which must be `stale` within 20. Waiting 19 rounds and not 17 would hide only the
shortest runs of spikes, and leave a live node one round to spare.

## Sensors

The self-check began as one test on each sample, which is also the proof that a neighbor applies. A noisy
current sensor at a droop of 0.02 passed it while shaking its neighbors by 0.015, so the node now also tests
the running mean and the jitter. A stuck sensor at a steady load passes all three, but a noisy sensor never
repeats itself, so that is tested too.

Learning each sensor's gain error was first rejected, because a node that starts with a small fault would take
the repair for a fault for ever. Coarse sensors then hid faults of 0.16 in share. The node now learns its usual
residual, and tells the two apart by shape. A step may be a repair, so it is named for 40 rounds and then
becomes the usual. A creep is no repair, and stays named. A neighbor that connects after those 40 rounds
never learns of a hidden step. Nor does anybody if faults in both sensors cancel.

With a noise of 0.001 and a droop of 0.02, the least step is 2.3 sigma and the least creep 3. A node that started with a bias of
2.6 sigma missed its repair as a step, and then named it as a creep whenever noise helped (fuzz seed 931931). A higher limit for
the creep would miss promised faults. So a step toward zero that is too small to name makes the node learn its usual again.

A broken line sensor gets no verdict. Its node cannot tell it from a liar at the far end, and the far end is often no neighbor. `faulty` would
also put two sound sensors out of use, where the census already rebuilds a contested bus from its other lines.
