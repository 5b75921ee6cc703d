# Proof isolates, doubt only leaves out

## The problem

No false isolation ever, and yet a forger with the node's keys must be out in 50 rounds.

## The split

`hijacked` comes only from a pure function of authenticated bytes. That gives isolation in the round after
the lie, and it is the whole argument for promise 4. But a forger can choose its input and bounds freely, and
so "prove" any estimate. I looked for a proof against that and found none. A node's local load is not
measured, so any share is physically possible. Forgers therefore get `suspect`, from the time that their
estimates spend far from the observer's.

## Counting that time

| rule | how it was beaten |
|---|---|
| per message, at most 4 rounds each, plus a bonus for a jump | Repeating one message for 14 rounds: 72 rounds. The bonus made honest nodes suspect after a restart. |
| per message, by the gap since the last; a long gap starts afresh | Speaking every 19 rounds: never caught. |
| the same, charging long gaps and the next in advance | Honest nodes suspect 3 rounds after a cut healed. 60 rounds when the observer had just restarted. |
| per round while the message is in use, 36 rounds | 16 late forgers and 2 honest suspects in 5,000 fuzzed scenarios. |

## One clock cannot serve both promises

Most late forgers had one cause. The count was capped in a piece without a trustworthy census, because two
honest nodes there would leave each other out for good. The honest suspects had the opposite cause: after a
cut or a restart a census can take over 40 rounds to arrive. Until then an honest node stands at its own
reading, far from its neighbor's, and a forger with matching readings and some noise sends the same thing.
The one must be out in 50 rounds, and the other never.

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

132 of the 142 are forgeries of under 36 rounds, which one clock never sees. The three rules are in
`control/doubt.py`:

1. **It stands still.** The promise is about a forger that sends a chosen value. Three messages with the same
   bits settle that, with no census. At first I let this run for 32 rounds (14255f8), since honest estimates also
   stand still, clipped to a fence or with noiseless sensors. That still blamed honest nodes in 10 of 1,500 runs.
   So an honest controller now adds up to 7e-8 to its inputs and bounds, and never repeats itself.
2. **It leaps** out and back. See below.
3. **It stays far**, which is all that is left against a forger that trembles. It counts 24 rounds where the
   two have long shared a majority's census, 36 if the neighbor left in one step, and else 180 divided by the
   gap, in multiples of what is allowed.

The first rule is no defence against a thoughtful attacker, and the table shows what that attacker gained: of
the 176 neighbors that were late, 154 took 51 to 110 rounds and 15 never left it out. I took that loss because a
neighbor in use moves an estimate only inside the backed interval, while blaming lateness breaks a promise
that has no assumptions. The trade is smooth. On 3,000 honest and 500 trembling runs used for tuning, with an
earlier form of the third rule:

| third rule, when no census covers the gap | honest `suspect` | trembling, late |
|---|---|---|
| 90 rounds | 6 | 238 |
| and 36 after one step, and faster for a wider gap | 9 | 74 |
| and in pieces without a majority too | 26 | 41 |
| and 36 once any census has both | 47 | 17 |

## Leaps

A forger that lies in one round of N is caught by the shape: out and straight back. Measured against the
observer's own estimate, that fired on honest nodes whenever the *observer* took up a census a round early. It
is now measured in the neighbor's own series, kept by round, so an overtaken message needs no rule of its own.

I had assumed that no average leaps. In 1,200 honest runs, 48 had a share go out by over 0.1 and back in the
next round, once by 0.5, because an estimate follows its bounds. None did so with three calm rounds on each
side. So a leap needs calm flanks, the same bits as an earlier leap, or a message out of sequence.

With `every = 20` only two or three lies fall in the 50 rounds. If all are lost, the neighbor has seen nothing
but the truth. That happened in 2 of 2,000 forger runs, each at 20% loss after the neighbor's restart.

## Proofs that I did not add

`forge` covers its steps with an old serial number or a false restart, and presses its input far beyond its
bounds. Each could be made a proof. Each is also a convenience of the attack: it can continue from its true
last estimate and pick a milder input. Such proofs would isolate this implementation and no other, and one
across restarts would rest on the clock, which no proof does now. The same goes for comparing a message with
its sender's census entry, since the sender signs both. What other neighbors quote of it is a third node's word.

## Replay

A recorded message sent again whole is self-consistent. It is proved by the break where it starts, or by its
stale quote of the observer. An observer that missed the start and is not quoted has neither. I added the
sample's round to the message, and the attack simply rewrote that too.

No field can do better. The recording is an honest node's output, and no proof depends on the date, so each
run of it is one that an honest node could have sent later, with its sensors' noise shifted. It hears the
observer and does not quote it, but so does an honest node that holds the observer `suspect`. Isolating the
one isolates the other. So `replay` sends old estimates, and the whole-message form is an option that the
fuzzer does not draw. It missed its deadline in 3 of 1,000 runs dense in replays, restarts and cuts: one
recording from during a cut, and two single lies that were overtaken.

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
