# A noisy ammeter is marked late at the smallest droop

**Open** in part. The wide fuzzer found it, once in 1,000 runs. At a droop of 0.01, an ammeter's noise of 0.16 moves the miss of the droop line by 0.0016.
A voltmeter with a noise of 0.001 and an error of 0.005 may miss it by 0.009, and noise leaves the mean as it was.

I tried two tests on 45 simulated samples, outside the controller, each at 6 deviations:

| test | found, at a `voltage_noise` of 0.001 | of 0.002 |
|---|---|---|
| the variance of the miss | 81% | 0.2% |
| its slope against the ammeter's reading | 99.9% | 28% |

A second model built the second test into the controller. At a `voltage_noise` of 0.001, none of 10 faults was then marked late, against 9. At 0.002, 5 were, against 10.
So it mends only a part. It raised no false alarm in 20 runs with healthy sensors, which is far too few for a new test of every sample, so it was left out.

Until it is marked, the node steers by that noise. If its converter is large, it shakes the others' true shares apart. The second test mended the fuzzer's case of that too.
In one other wide run, at a droop of 0.02, a converter with a biased sensor moved by 0.3 at once, with the same result.

**Fix.** `FalseMoves` is that test in a sequential form. It sums the log of the odds that the miss follows the ammeter, and flags at 10^9. A running slope would have stayed high long after a repair, while this sum starts afresh at each flag.

| 400 runs each, with drawn data sheets and droops | `caught` broken before | after |
|---|---|---|
| a noise of 0.155 to 0.25 | 83 | 35 |
| any fault of the ammeter, mended among load steps | 35 | 27 |
| healthy, with loads that leap every 1 to 15 rounds | 0 | 0 |

None had a false alarm or broke `stale`. One newly fails `agreement`, 290 rounds after the repair: its `current_noise` is 0.02, whose [wander](very-noisy-ammeters-share-late.md) took another path.

At a `voltage_noise` of 0.002, a sample adds 0.3 to the log on average, so 50 are too few.

The tests are `test_a_noisy_ammeter_is_marked_in_time_at_the_smallest_droop`, which is an expected failure at that noise, `tests/control/test_control_false_moves.py`, and the kept case `a-noisy-ammeter-shakes-the-others`.
