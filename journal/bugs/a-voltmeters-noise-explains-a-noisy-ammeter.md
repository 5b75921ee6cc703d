# On a stiff converter, a noisy ammeter is marked late

**Open.** A model that reviewed the tests found that one allowed 120 rounds, where `caught` promises 50. Of its 40 seeds, 7 take longer than 50, and one 144.

**Cause.** The test has a ripple, and the first guess was that some of the noise passes for it. A trace shows otherwise. A move of the ammeter is explained by a move of the voltage, over the least impedance that the converter may have.
Here that is about 0.003, so a healthy voltmeter's noise of 0.0005 explains some 0.25 of the current in each round, which is as much as the fault gives.

**Tried.** Swings within one deviation of the voltmeter's noise explained nothing. All 40 seeds were then marked within 48 rounds.
But a stiff converter's true swings are as small. On designs of `experiments/transients.py`, drawn with more stiff ones:

| runs | a false doubt before | after | late marks before | after |
|---|---|---|---|---|
| 3,447 healthy | 3 | 4 | | |
| 1,303 with a fault | 3 | 5 | 95 | 91 |

The new false doubts all had loads that leap or step again and again. Four timely marks do not pay for three false ones, so it is not in.

A second model took the voltmeter's variance off the square of each swing. All 40 seeds were again in time.
But on the samples of 835 healthy, stiff grids whose loads leap or step, with the setpoints at rest, 4 then passed for noisy, where none had. With half the variance, 1 did. That is not in either.

**Test.** The expected failure is `test_it_is_marked_within_the_promised_50_rounds`.
