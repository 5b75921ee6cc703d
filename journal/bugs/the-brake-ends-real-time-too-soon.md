# Stretching rounds for a late controller cost Tarnvale its real time on an idle machine

A model that ran the benchmarks saw it in 3 of 6 runs. I then ran `gridsieve run tarnvale` on 32 otherwise idle cores of a virtual machine, five times each and in turn.

| | real time | inconclusive | longest gap of each run, in rounds |
|---|---|---|---|
| a099cb5, with no brake | 4 of 5 | 1 | 10, 11, 6, 6 and 10, all in the first 15 rounds |
| 9344f87, braking from a gap of 7 | 1 of 5 | 0 | at most 8 |

So the label was true, as rounds were stretched, and a brake is needed: without it, one run had no verdict. But start-up often gives gaps of 7 or 8, which cost nothing.

It now acts from a gap of 9, and at once with its whole force. Acting from 10 would leave the monitor a single round to notice. A run whose start-up has a gap of 9 is still not real time.
The test is `test_only_a_gap_that_is_about_to_cost_the_verdict_ends_real_time`.
