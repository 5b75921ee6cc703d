# Repeated steps to nearly full load broke `safe` without a cause

**Open.** It is mended for quick converters, and rarer elsewhere. The fuzzer found it, and it stood as two expected failures. Each step kept a bus low for 16 to 18 of the 20 rounds allowed.

After a step all converters shed toward an aim that had not caught up. That now counts only as far as [a neighbor shows it](screened-never-leaves-start-up-sag.md), and the mean's offset is eased half as fast again.

| on 16 seeds each | failed before | fail now |
|---|---|---|
| `two-steps-to-nearly-full-load` | 15 | 0 |
| the same with `lag_ms = 20` | 16 | 4 |
| `test_a_bus_is_safe_through_repeated_overloads`, whose node has one neighbor, which pauses | 15 | 5 |

Starting the urge at 0.015 instead of 0.02 helped here, but broke three kept cases. Making up for the damping in the urge gained nothing that I could measure.
The expected failure is `test_two_steps_to_nearly_full_load_with_slow_converters`.
