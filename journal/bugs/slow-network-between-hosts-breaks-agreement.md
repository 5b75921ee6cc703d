# A steady delay between hosts broke `agreement`, and the controllers got the blame

A model that tested the hosts found it, at 28 to 38 ms each way in real time. With `--spread`, samples and setpoints cross the hosts' network, which no real controller's do.
A controller steers once a sample shows its last setpoint, so it steered in one round of eight.

The law cannot make that up. Its gains are 0.5 to 0.85 of the error in each step, so several steps under way at once would overshoot; this was reasoned, not tried.
The lateness is the simulator's, and so is the fix: the slowdown now leaves a round for the way to each plant.

Where `--slowdown` forbids that, or the network slows later, the first fix took the slow rounds out of `agreement`, but a delay of up to 10 rounds must excuse nothing.
The second failed the run if all heartbeats took over 2.5 rounds for 100 rounds, which [missed jitter](jittery-way-to-a-plant-is-called-broken.md) and [cost sound runs their verdict](slow-way-to-a-plant-at-a-fixed-pace-is-inconclusive.md).
Now such a run is judged in full, and a wrong grid behind a slow way is inconclusive.

The tests are `test_the_pace_leaves_a_round_for_the_way_to_a_plant` and `test_a_slow_way_costs_a_verdict_only_if_the_grid_is_wrong`.
A spread run whose round trips take over two rounds is now slowed by default.
