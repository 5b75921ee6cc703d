# `screen` accuses a healthy converter that lags, in a slow log

**Open.** A tester, a model, kept every tenth row of `four-bus` with `lag_ms = 30`. One sample after the load step was called off its droop line, in 3 of my 6 seeds. 0.4.0 has it too.

**Cause.** A step of the log counts as a round, so a row's setpoint is taken to have stood since the row before. It may have moved just before the poll.

**Tried.** Passing over a lone sample wherever the log is slower than the scenario's rounds, as is done for a node that is polled more slowly than the others. No seed was then accused, and the tests of `screen` passed. But no slow log would show a lone false sample any more, even of a fast converter. That is judging less, so it is not in.

**Test.** `test_nor_a_converter_that_lags_in_a_slow_log` is expected to fail.
