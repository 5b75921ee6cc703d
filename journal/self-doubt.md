# A healthy node that called itself faulty, and the other misses of `stale` and `caught`

## The problem

[The second 5,000 scenarios](law-campaigns.md) had one break of `stale`, one uncaught plain lie, and two liars that the island left out too late.
Each had a guessed cause, and two of the three guesses were wrong.

## Self-doubt

Seed 71004526 had a lag of two rounds and a fivefold load step, so we suspected the test for a step in the mean residual. But its shrunk form had
no load step and a short lag. It had a meter whose voltmeter was off for 3 rounds, and 23 rounds later a `spoof` of a share.

A node also doubts itself when it is at odds with more far ends than can be compromised, since two faults of its own may cancel on the droop line.
That rule counted all its doubts of far ends. Two things were wrong with that.

- A doubt of a jumping setpoint says nothing about the doubter's voltmeter.
- A doubt lasts 130 rounds, and its cause may not. Two doubts need not mean two compromised nodes at one time.

Self-doubt now begins only on the far ends whose *newest* reading breaks Ohm's law. Once begun it lasts as long as the doubts do, or a mended
node would go on to sign the doubts that its fault had caused.

The fuzzer met this once in 10,000 scenarios, so I drew scenarios for it, on the fuzzer's grids of up to 24 nodes (seeds 81100000 to 81100399).
One far end of a node, a meter or a tripped converter, has a voltmeter that is off by 0.008 to 0.03 for 1 to 60 rounds. From 1 to 100 rounds after
the repair, another far end starts a `spoof`.

| of 252 runs | a healthy node doubts itself | `stale` is `broken` |
|---|---|---|
| 5c4f6d0 | 63 | 60 |
| 98af8c2 | 2 | 2 |

In both that are left, the liar began within 5 rounds of the repair, and the mended node had no turn in which to sign a true reading. The
node then holds two newest readings that contradict it, just as it would with two faults of its own, where `faulty` is owed within 50 rounds.
Waiting for each far end to repeat itself would tell the two apart, but a far end at rest signs once in 80 rounds. The promises allow
for this: a mended node counts as compromised for 260 rounds.

## The residual was sound

With gain errors `g` and `h` and a true droop `d'`, a healthy sample misses the stated droop line by
`v g / (1 + g) + i (d - d' / (1 + h))` plus noise, in its own readings `v` and `i`. That is linear, with fixed factors. So the same holds for any
weighted mean, and the change between two means is bounded by the change in the mean readings. The lag does not enter: it only widens the
interval in which the miss is known, and each test takes that interval's kinder end.

One term was short. The ammeter's noise enters with the *true* droop, and the bound used the stated one. At a `droop_error` of 0.3, with the
ammeter's noise the greater, 6 deviations were 4.6. No run showed it, and it is now scaled.

No healthy node doubted itself in 345 runs with 12 load steps each, of 0 to 10 times, mostly at a lag of two rounds (seeds from 81200000; steps
that the island could not carry were dropped). A kept test tries 120 data sheets, mostly at their corners, against setpoints that jump by up to 0.5 in every round.

| the other doubts | why a healthy node gives no cause |
|---|---|
| one sample against the droop line; Ohm's law | Hard bounds, as the noise is cut off. Both ends' samples are of one date. |
| a stuck sensor | Five repeats need the noise at its cut-off six times running. Sensors without noise, or with steps, are exempt. |
| a setpoint that jumps | It compares bits of two consecutive messages, and no sensor enters. |

## Garbage that proved nothing

In seed 71001017 a neighbor got two of the round's five datagrams. One had no valid tag. The other was well formed, followed from itself, and was
dated 1,000 rounds ahead. An honest node with a wrong clock could send that, and a proof may not rest on when a datagram came. So the screen was right.

The attack was at fault: with a wild date, a flipped bit or noise for records, a datagram often told no lie. Each sealed one now also has estimates
that are wrong in their last bit, so it is proof, and still reaches the parts of the parser that it was made for. A datagram without the tag no
longer counts as a delivered lie, unless the attack sends nothing else.

In 1,062 runs with plain lies of 1 to 8 rounds, at up to 20% loss and beside crashes, pauses, cuts and orders (seeds from 81300000), none
broke `caught`. Of those, 38 were inconclusive. In the six of them that I read, the liar was down while it should have lied.

## A liar that is left out, and silent

We took the late exclusions for slow records. Of six fuzzed ones (61002095, 61004027, 71001190, 71004440, 80001237 and 80003677), none was.
The liar was left out in time, and then turned `stale` at a neighbor, because silence came before exclusion in the table of verdicts. In four, the failure
came in the very round in which that neighbor was reinstated, and so forgot all messages. Swapping the two rows mended all six.

This has a price. An honest node that over `f` liars have accused now stays `suspect` when it falls silent. The two cases look the same to
the observer, so one must give. We chose the one inside the assumptions, and the other is not *only* late. Both judges now accept `suspect` for a
silent honest node, but only while over `f` of its neighbors are hijacked.

## An order and a write

An isolation used to end only once the order was on the disk, as it begins only once its record is. Nothing needs that: an order proves
itself, and a restarted node is handed it again. It did harm, though. A node with a full disk kept a cleaned neighbor out for as long as that lasted.
Ending it at once deleted two special cases, one for a starting node and one for a verdict that had outlasted its proof.

Reading that code showed a **false isolation**, which the judge had excused until then. A node learned that its write had ended before it read the
round's orders. If it had been paused with the write out, or the two came in one round, it marked a node `hijacked` that was honest again. Orders now come first.

I drew short lies with a reinstatement close behind, among crashes, pauses, cuts and bad disks (seeds from 81500000).

| | runs | an honest node is isolated | not trusted again in time |
|---|---|---|---|
| before | 351 | 2 | 2 |
| 21e284c | 1,219, with those | 0 | 0 |

## The asked share

A converter at a limit reports what its droop line asks for, from a smoothed voltage that is kept within 4 deviations of the sample. While a tripped
converter's setpoint follows a moving bus, the smoothed voltage lags by all 4, and the sample's own noise comes on top. Once the judge allowed only the
data sheet's errors, that broke `range` in 3 fuzzed seeds (80008347, 80020908 and 80022383), about 1 in 1,000.

The drop from setpoint to voltage is now smoothed too, and bounds the result: it lies near that mean, or between it and the sample. I tried three widths.

| the room around the mean | result |
|---|---|
| none | No break, but the mean's lag entered the loop. Two kept cases broke `agreement`, and a quiet island's estimates parted by 0.0053. |
| 2 deviations | One kept case still broke, by 1.11 times the tolerance. |
| 2.9: the 4 of a sample, less 6 of the mean's own | The kept cases hold. It is the most that the bound allows, so the least change, and I should have begun with it. |

With a quarter of the converters tripped around a load step (487 runs, seeds from 81600000), the breaks went from 5 to 0. The kept case
`a-majority-of-meters-creeps` is near its limit in any form: over 8 seeds it used 0.61 to 0.93 of the tolerance before, and 0.61 to 1.29 after. Of 500 fuzzed
seeds from 81000000, one more broke `agreement`, with share estimates 0.00524 apart.

## What is left of `caught`

A doubt is held for 130 rounds, and a signed copy counts for 130 more. Behind a cut, a mended node can thus be `suspect` for over 200. Holding it for only
70 would mend that, but a liar at rest would then be cleared between two heartbeats. A signed doubt would have to carry its cause's date. That was not built.

| miss | the honest world that looks the same |
|---|---|
| A short `forge` inside the gate | A neighbor whose estimate is near the receiver's. Doubting a jump from its last estimate would catch the built-in attack, which rewrites that field. But a forger can keep it, and solve the average for its input, which is free. Not built. |
| A replay of whole messages is only `suspect` | After its first round, a neighbor whose load is as it was. The one jump may be lost. Only its quotes are old, and a replayer that drops them is a `forge`. The `replay` of estimates, which is the promised one, is isolated. |
| A bias under a coarse voltmeter, across a restart (seed 61000180) | A current that is 0.318 off at a droop of 0.02 moves the miss by 0.0064. This voltmeter's own error takes that back within the 0.005 of its data sheet, and the restart took the memory of the step. |
| A drift at a droop of 0.01 | A current that is 0.15 off moves the miss by 0.0015, within the 0.002 by which two voltmeters may differ, so it shows only as a change. A creep must be greater than any repair that the test for steps can miss, which at this noise is 0.002. A longer mean would lower that, but only move the limit to a smaller droop. Not built. |
| Slander by 30 liars at once | Each record is signed by a linked node with no more than `f` to its name, as a true one is. A datagram carries three. In 8 runs each, the island left the true liar out after 54 to 64 rounds at `f` = 3, and 71 to 84 at `f` = 4. Shorter records would fit five, but the queue grows with `f` and the deadline does not. Not built. |
