# With a fixed `--slowdown`, a slow way to the plant made a run inconclusive that should hold

A model that tested the hosts found the bug, and this is what remained after [its first fix](slow-network-between-hosts-breaks-agreement.md). That failed every run whose way took over 2.5 rounds, whatever its grid did.
One attempt took the slow rounds out of `agreement`. It was withdrawn, since a delay of up to 10 rounds must excuse nothing.

Nobody had looked again after the law's gains changed. With setpoints held back by 0, 1, 2, 4 and 7 rounds in the virtual engine, the finder's grid had a mean voltage of 0.9999, 0.9997, 1.0001, 0.998 and 0.995 in round 200, and held each time.
The run is now [judged in full](jittery-way-to-a-plant-is-called-broken.md), and loses its verdict only if the grid is wrong.

The test is `test_a_slow_way_costs_a_verdict_only_if_the_grid_is_wrong`. A controller still steers once in each round trip, so a grid with less to spare needs the default pace.
