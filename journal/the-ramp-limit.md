# The ramp limit

## The problem

Liars who only sent messages [overloaded honest converters](bugs/a-majoritys-messages-overload-a-converter.md). In the traces, one converter stood at its filter's 0.98 while the others lowered their setpoints by 0.0025 a round or more.
A filter trails by that move over its converter's impedance, so its margin covers about 0.001. [Earlier attempts](law-trials.md) helped the victim, by a reserve or a feedforward, and mended 30% at most.

A converter whose node only lies still obeys the law. So the law can bound the fall itself.

## The options

All ran on drawn feeders of 4 to 9 nodes, of which half or more flip large lies. These seeds guided the choice.

| rule | failed before | after | cost |
|---|---|---|---|
| A share's error counts for at most 0.02. | 56 of 120 | 30 | not measured |
| Every move is at most 0.0005. | the same | 0 | not measured: it would slow every load step |
| Only shedding is so slow, but for 50 rounds after a jump of the node's voltage. | the same | 3 | 4 of 400 fuzzer seeds newly fail, two at the start |
| The same, but for 150 rounds after a jump of 0.005. | the same | 42 | not measured |
| Both ways, 0.015 of the least impedance, but for 150 rounds after a start or a jump of 0.01. | 65 of 240 | 2 | 6 of 1,199 newly fail, and none is mended |
| That, without the slow news in a sag. | the same | 9 | so the older rule stays |
| Only near the node's own limits, and both ways only if it is loaded. | 224 of 600 | 13 | fails two tests |
| Shedding only, always. A share's jump of 0.2 counts too. | 157 of 420 | 18 | 1 of 218 marginal seeds newly fails |
| **That, and no rise that could pass for a jump**, with the haste in a sag | the same | 15 | |

I expected a limit in both directions to be free in a calm island. It is not: at a small droop a trip moves the voltage by less than a jump, and runs beside full disks have no time to spare.
Leaving rises free was wrong too. Liars then made one converter leap up, and that jump lifted everybody's limit.

The limit works through the room that a message states for its share's error. So neighbors redo the same law as before, and stored proofs stay valid.
A program, or a policy with its own `steer`, gets no limit, as that room cancels a lift which it may not have.

## A swell without a jump

My own draw of honest sites then showed harm. Sun that rises over 3 to 50 rounds is no jump at the far converters, so they shed slowly. One swell lasted 24 rounds, where it had lasted 7.
So a node also adds up the share that a rising voltage takes off it. Liars can cause that too. If it freed the node for 150 rounds, 52 of 210 attacked islands failed; for 30 rounds, 17; without it, 8.
A model that tested the limit found that mixed droops still failed: loads that fell over 60 rounds overloaded a stiff converter. So that share is now the stiffest converter's.
The tests are "a swell without a jump" and "a swell beside a stiff converter" in `tests/attacks/test_attack_sites.py`.

## On fresh seeds

This is that rule, with the haste in a sag. The build also had the lift in doubt, which was undone, and lacked the allowance for mixed droops.

| sites | failed before | mended | newly broken | unsafe with a cause before | mended | new |
|---|---|---|---|---|---|---|
| 450 with a lying majority | 163 | 135 | 4 | 18 | 15 | 5 |
| 400 with a ramp of sun or load | 0 | 0 | 0 | 99 | 0 | 1 |
| 150 with a far swell | 0 | 0 | 0 | 56 | 29 | 0 |
| 150 near an overload | 4 | 1 | 0 | 95 | 0 | 0 |
| 2,800 of the four fuzzers, from 52,000,000 | 33 | 1 | 4 | 274 | 2 | 2 |

So the fuzzer gains nothing, and may lose a little. Wide seed 52100019, which was unsafe anyway, fails by the haste in a sag. The other new failures were not traced.

## One rule

[A load that returns smoothly](bugs/a-load-that-dips-and-returns-overloads-a-stiff-converter.md) would have needed a fourth clause. But a jump and a swell are both a push along the droop line, so the swell's sum now counts either way, and the two tests for a jump are gone.
A hundred sites of each kind guided that. These are others, and a run that is unsafe with a cause counts too.

| rule | 150 with two deep dips | 300 with a lying majority |
|---|---|---|
| as it was | 31 | 24 |
| the sum counts either way, and jumps stay | 21: 11 mended, 1 new | 23: 4 mended, 3 new |
| **only the sum, for 30 rounds** | 21: 11 mended, 1 new | 20: 7 mended, 3 new |
| no limit | 20 | not run |

I expected load steps to need their 150 rounds, and tried a time that grows with the push. That failed 13 of the first 100 attacked sites, against 10. The four new failures were not traced.
[The campaign](law-trials.md#a-later-campaign) has the fuzzer's counts.

## What is left

- Near the low voltage limit, a false estimate lets the filter allow a share of up to 1. The ammeter's error and a ringing of the filters then pass it by under 0.01.
- The limit is off for 150 rounds after a node joins, and liars can lift it briefly by a push.
