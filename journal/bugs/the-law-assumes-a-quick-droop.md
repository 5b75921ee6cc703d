# The law assumes a converter that is on its droop line within a round

**Open.** The steering gains allow for `lag_ms`, and for no other dynamics. Two kinds of real converter are far from that.

| converter | what happens | expected failure |
|---|---|---|
| A voltage loop of 10 Hz, at a droop of 0.01 | The loop's integral moves the current, with a time constant of about 1 / (`ki` × droop), which is 6 s here. Shares are still 0.02 apart after 200 rounds. At 15 Hz, or a droop of 0.02, the same island holds. | `test_slow_voltage_loops_at_a_small_droop` |
| Large capacitors, and a filter of 16 ms on the droop's current | Until the filter has answered, only the lines limit the current that a move of the setpoint makes. The shares swing up. Without the filter they rest. | `test_stiff_converters_that_filter_their_droop_come_to_rest` |

**Tried.** With dynamics, the gains' droop was capped at 0.05. The stiff converters that state their loops then swung by 0.022 for 0.057, where 0.02 is allowed, and the others still failed.
Halving the share's gain outright rests both, but fails the slow loops at 15 Hz. Halving both gains mended 4 of the 9 failures among 60 drawn sites at a droop of 0.1, and broke none.

Twice the share's gain mends the test of slow loops, and 6 of 36 failures among 60 drawn sites at a droop of 0.01. It takes the stiff converters to a share of 11.
No gain from a quarter to twice mends `test_an_island_with_dynamics_settles_after_a_step`. The two kinds pull opposite ways, so a mend must derive the gain from the stated loops. None of this is in.
