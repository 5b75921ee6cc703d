# Repeated steps to nearly full load broke `safe` without a cause

The fuzzer found it, and it stood as two expected failures. Each step kept a bus low for 16 to 18 of the 20 rounds allowed.

After a step all converters shed toward an aim that had not caught up. That now counts only as far as [a neighbor shows it](screened-never-leaves-start-up-sag.md), and the mean's offset is eased half as fast again.

| on 16 seeds each | failed before | fail now |
|---|---|---|
| `two-steps-to-nearly-full-load` | 15 | 0 |
| the same with `lag_ms = 20` | 16 | 4 |
| `test_a_bus_is_safe_through_repeated_overloads`, whose node has one neighbor, which pauses | 15 | 5 |

Starting the urge at 0.015 instead of 0.02 helped here, but broke three kept cases. Making up for the damping in the urge gained nothing that I could measure.
With [the lag out of the loops](../lag-out-of-the-loops.md), 1 of 16 seeds fails at `lag_ms = 20`, and none of 12 at lags of 20 to 100 ms on other seeds, where 10 had.

The urge acts on the estimate, which trails a step by some 6 rounds, and only beyond 0.02, though a bus may lie 0.04 under the mean. I had it act on the estimate's input, beyond 0.01.
That mended every one of those runs, and `three-driven-converters-and-a-load-step` on 16 of 16 seeds. But the input follows the node's own bus, so it fought each far converter's move, and broke about ten other tests.
Beyond 0.015 or 0.02 it broke kept cases and mended less.

What stayed is narrower: while the board shows a bus at a limit, up to a margin of the mean's error counts twice, so the urge ends sooner. Counting from zero let five `stealth` liars hasten a false mean, so the first half margin does not count.
None of 16 seeds now fails at `lag_ms = 20`, nor beside one or three driven converters, where 4 and 11 did. The test is `test_two_steps_to_nearly_full_load_with_slow_converters`.

That left no margin: 21 rounds outside on average, with the step's own set aside, so that other mends broke 3 of 32 seeds. In a sag the estimate's input now leads by as much as the estimate trails it, which makes that 15 rounds.
Unlike an urge on the input, this fades as the estimate catches up.
