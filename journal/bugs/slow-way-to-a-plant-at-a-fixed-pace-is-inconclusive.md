# With a fixed `--slowdown`, a slow way to the plant makes a run inconclusive that should hold

**Open.** One attempt took the slow rounds out of `agreement`. It was withdrawn, since a delay of up to 10 rounds must excuse nothing. A model that tested the hosts found the bug, and this is what remains after [its first fix](slow-network-between-hosts-breaks-agreement.md).

With `--spread` and over 2.5 rounds one way between hosts, a controller steers only once in each round trip to its plant, and the grid settles late. The run names the cause. A larger `--slowdown`, or none, avoids it.

The strict xfail is `test_at_a_fixed_pace_a_slow_way_from_the_plant_costs_no_verdict`. It shows only that such a run gets no verdict. A fix must also show that the grid settles in time.
