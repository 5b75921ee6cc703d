# The law assumes a converter that is on its droop line within a round

**Open.** The steering gains allow for `lag_ms`, and for no other dynamics. Two kinds of real converter are far from that. No change to the law was tried.

| converter | what happens | expected failure |
|---|---|---|
| A voltage loop of 10 Hz, at a droop of 0.01 | The loop's integral moves the current, with a time constant of about 1 / (`ki` × droop), which is 6 s here. Shares are still 0.02 apart after 200 rounds. At 15 Hz, or a droop of 0.02, the same island holds. | `test_slow_voltage_loops_at_a_small_droop` |
| Large capacitors, and a filter of 16 ms on the droop's current | Until the filter has answered, only the lines limit the current that a move of the setpoint makes. The shares swing up. Without the filter they rest. | `test_stiff_converters_that_filter_their_droop_come_to_rest` |
