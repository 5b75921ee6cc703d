# A steady delay between hosts broke `agreement`, and the controllers got the blame

A model that tested the hosts found it, at 28 to 38 ms each way in real time. With `--spread`, samples and setpoints cross the hosts' network, which no real controller's do.
A controller steers once a sample shows its last setpoint, so it steered in one round of eight.

The law cannot make that up. Its gains are 0.5 to 0.85 of the error in each step, so several steps under way at once would overshoot; this was reasoned, not tried.
The lateness is the simulator's, and so is the fix: the slowdown now leaves a round for the way to each plant.

Where `--slowdown` forbids that, or the network slows later, heartbeats are the witness. If all of them take over 2.5 rounds for 100 rounds, the simulator has failed: the run is inconclusive, and names the cause.
That is the result in the finder's case, which fixes the slowdown at 1. The grid settles no sooner there. The first fix took such rounds out of `agreement` and gave status 0, but a delay of up to 10 rounds must excuse nothing.

The tests are `test_the_pace_leaves_a_round_for_the_way_to_a_plant`, `test_a_steady_delay_of_heartbeats_is_logged` and `test_a_steadily_slow_way_from_the_plant_is_the_simulators_failure`.
A spread run whose round trips take over two rounds is now slowed by default.
