# A meter's bias in short bursts is never marked

**Open.** `fuzz --channels` found it, on the seed 51300555. A meter with one far end reads 0.065 too much, in 14 rounds of each 27. It stays `trusted`, which breaks `caught`.

**Cause.** A meter blames itself only for a move that lasts 25 rounds, since a liar may hide the passing sag of a load step. The count starts afresh with each burst, while `caught` adds the bursts up.

**Tried.** The meter carried its count over to the next burst, if that came within 50 rounds, the two ends had agreed in between, and the far end had moved by under half as much.
The sites were those of `experiments/meter_blame.py`, most of them cut down to one far end.

| 50 directed runs of each | failed before | mended | a new false alarm |
|---|---|---|---|
| a bias in bursts of 4 to 24 rounds | 24 | 23 | 0 |
| loads or trips in such bursts, beside a steady liar or a stuck voltmeter | 0 | 0 | 0 |
| the same, with the lie or fault in step with the bursts | 0 | 0 | 3 |

I then let any move of the far end beyond its noise empty the count. One of those three runs still had its false alarm. So it is not in.
No two worlds were run, so it is not shown that no rule can do it.

**Test.** The expected failure is `test_a_meters_bias_in_short_bursts_is_marked`.
