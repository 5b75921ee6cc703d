# `screen` accuses a healthy converter that lags, in a slow log

**Mended.** A tester, a model, kept every tenth row of `four-bus` with `lag_ms = 30`. One sample after the load step was called off its droop line, in 3 of my 6 seeds. 0.4.0 has it too.

**Cause.** A step of the log counts as a round, so a row's setpoint is taken to have stood since the row before. It may have moved just before the poll.

**Tried.** Passing over a lone sample wherever the log is slower than the scenario's rounds, as is done for a node that is polled more slowly than the others. No seed was then accused, and the tests of `screen` passed. But no slow log would show a lone false sample any more, even of a fast converter. That is judging less, so it is not in.

**Fix.** A converter may be behind a row's setpoint by what its lag leaves of that setpoint's move, to the row before or the row after. At rest that is nothing, so a lone false sample still shows.

| 120 drawn runs with lags of 20 to 150 ms and three load steps | a healthy converter was accused, before | now | of 60 faults, found before and now |
|---|---|---|---|
| every row, or every third | 0 | 0 | 60 |
| every tenth | 14 | 0 | 60 |
| every 25th | 30 | 1 | 60 |

The move from the row before was not enough, as a setpoint overshoots after a step. With dynamics there was no false accusation in 48 such runs, and the same allowance lost 8 of 41 finds in the slowest logs, so it does not apply there.

**The rest.** What was left were rows in a swing that the setpoints on either side do not show, above all a log's first row. The converter's own readings cannot tell that from a false sample. But a swing moves the whole grid, and a false sample does not.
So a lone miss now counts only where the other nodes' voltages show the grid at rest. In 900 logs of 60 new runs, with a row for every 10, 25 or 50 rounds, false accusations fell from 34 to 0. Finds of faults of 25 to 100 rounds fell from 411 to 385 of 450, all in the two slower logs.

**Test.** `test_nor_a_converter_that_lags_in_a_slow_log`.
