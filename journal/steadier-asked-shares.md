# Steadier asked shares, and why they are not in

## The problem

One far converter supplies three at a limit, behind a droop of 0.01. In about two seeds of five its share estimate is just over 0.005 from theirs. [Links at rest](links-at-rest.md) moved the test's own seed from one side to the other, and are not the cause.

A converter at a limit signs its asked share, which has the voltmeter's noise over the droop. Its running mean leaves a deviation of 0.0063, where the free converter's true share has 0.0001. Three such readings set the median, which wanders by 0.002.
All four follow it. But `range` lets the free one report only what it has sensed, or what enough lasting readings prove. In round 389 it stood at 0.2007, while the others reported 0.1950.

## Options

Each takes a second, slower mean of the asked share, held within the last 6 samples so that `range` stands. The second column is of the kept case `converter-at-a-limit-drops-off-it-with-noise`.

| seeds that fail | the far converter | the kept case, of 200 | fuzzed, of 1,400 |
|---|---|---|---|
| as it is | 10 of 24 | 6 | 69 |
| a weight of 0.13; 0.03; 0.005 | 3; 1; 0 of 24 | | |
| a weight from the data sheet, for signing and steering | 0 of 40 | 29 | 68 |
| the same, but none at the default droop and noise | 0 of 40 | 29 | 71 |
| that, for signing alone | 0 of 40 | 6 | not run |

The fuzzed seeds are 500 usual and 600 wide ones from 160000000, and 300 with hardware and splits from 160100000. None had a false alarm. They did not show the harm that the kept case did.

I had taken the steadier share for harmless in steering too. With it, a converter that is just at its limit dips off it five times as often. I did not trace why.

The last row is [steady-asked-shares.patch](../experiments/steady-asked-shares.patch). It looks right, but one of its 6 is the kept case's own seed, and it has had no paired run. So the controller stays, and the far converter's test is an expected failure.
A next attempt should first find why that case fails 3% of its seeds with or without the patch.

## The attacks' unit tests

Their bench had switched rest off. With rest, 13 of 170 failed, and none showed a hole or a false isolation:

| tests | what they took for granted |
|---|---|
| 4 of hostile datagrams | that each honest neighbor's message is of the round before |
| 2 of `replay`, 3 of `spoof` | that a first datagram can be read in each round |
| `ramp`, `drive`, a `spoof` of nothing | that true datagrams leave in each round |
| a user's attack | that its inbox has all neighbors in round 60 |

They now ask that just the controller's own datagrams leave, or that a lie leaves at once, and the bench has no switch.

## Rising in an overload

`Overload` was said to stop rising too soon in 9 of 2,000 runs, whose seeds were not kept. I stepped the fixed loads of 150 rings to about their ratings. Nodes rose in 91, and none stopped while its bus was under the limit.
