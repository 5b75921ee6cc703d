# `stealth` told lies that it had not tried, so a weak detector held

What is called open below ended when [a rehearsal of the run](../rehearsing-stealth.md) replaced these trials, and some of their tests went with them.

**Mended** for the most part. Models that tested users' detectors found these cases, as [the earlier entry](a-long-warm-up-seemed-to-catch-stealth.md) tells. The rule is now that `stealth` tells no large lie that it has not tried.

| cause | fix | test |
|---|---|---|
| A program cannot be copied. With no trial, nothing limited the lie. | A neighbor of a screening program lies by 0.6 of the slack of the stock gate, brings that in slowly, and shows true readings. | `test_stealth_stays_within_what_the_program_accepts` |
| The lie is measured from the receiver's estimate, and the real receiver follows it. So the lie grew without bound against the liar's own readings. | One more trial, in which all estimates follow, finds how far they may go from the readings. | `test_stealth_knows_what_its_lie_does_to_the_grid` |
| The imagined readings moved by a millionth. A check for a stuck sensor fired on the truth, and hid the real limit. | They have the data sheet's noise. | `test_nor_does_one_that_asks_for_the_noise_of_the_data_sheet` |
| The scout took a fifth off the lie in each round of one objection. A detector that bears a grudge so got no lie at all. | After an objection, the scout hears the truth until it is content. | `test_one_objection_that_lingers_does_not_talk_the_lie_down_to_nothing` |

The second had been laid to the plant's answer. A trace showed that the estimates' answer is enough.
The last showed when I had made the other three changes: 3 of 15 runs under `observer` newly held. I first took the new bound for too tight, but the scout had shrunk the lie to nothing.

A model that tested these changes found two regressions. The noise came after `prepare`, so the truth failed a check of a field against the readings. It now comes before.
And a detector that never forgives gave the scout only one retreat. The parts of the lie are now also tried together, on new detectors.

These are 30 fresh runs of each, from before those two mends, on 4 to 7 nodes, with drawn variants and directions:

| defence | `unnoticed` before | after | `held` before | after |
|---|---|---|---|---|
| `screening.c` | 0 | 30 | 22 | 0 |
| `observer` | 6 | 25 | 0 | 0 |
| `screening` | 7 | 23 | 0 | 0 |
| each of `trust`, `cusum.py`, and `screening.c` without its defence | 30 | 30 | 0 | 0 |

**Cost.** Results of `stealth` change against every defence that judges, but for the stock one. A program that accepts much is no longer shown the worst that it accepts.

**Open.** A program that is stricter than that small lie still catches it, and may miss a smaller one.
The imagined plant still does not answer. Twelve liars above were noticed, all in runs that were `broken` anyway. I did not trace those twelve.
A fixed band on the estimates, such as 0.95 to 1.05, also still isolates it. Each of these has an xfail.

## Neighbors that were never usable

A model found that a detector with a lax limit isolated it, if that limit was around the `usable` neighbors or the message's quotes. The imagined detector never reviewed its neighbors, and no imagined message quoted anybody.
Both now happen. The lies against the eight stock policies and `cusum.py` stayed the same on three islands. The test is `test_stealth_knows_what_a_detector_compares_it_with`.

Once the imagined neighbors were usable, they all had the very same estimates. A model's detector divided by their spread, which ended the run with 3. They now differ in the seventh digit. I first forgot their readings, and another model crashed a detector on those.
The test is `test_a_detector_may_divide_by_the_spread_of_the_others`. A real spread is wider, so such a detector gets a smaller lie than it would let pass.

That is **open** for other divisors, as a further model showed: the spread of one neighbor's estimates over time, the spread of the board, and a line's current. All are exactly 0 in the imagined grid, so the run ends with 3. 0.4.0 has it too.
Falling back to small lies on any exception of a copy ended all three crashes. But the detector would then pass a much weaker attack, and nothing would say so, which is worse than no verdict. It is not in. The xfail is `test_or_by_anything_else_that_is_never_zero_in_a_run`.
