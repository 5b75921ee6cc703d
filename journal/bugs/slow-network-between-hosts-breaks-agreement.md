# A steady delay between hosts broke `agreement`, and the controllers got the blame

A model that tested the hosts found it, at 28 to 38 ms each way in real time. With `--spread`, samples and setpoints cross the hosts' network, which no real controller's do.
A controller steers once a sample shows its last setpoint, so it steered in one round of eight.

The law cannot make that up. Its gains are 0.5 to 0.85 of the error in each step, so several steps under way at once would overshoot; this was reasoned, not tried.
The lateness is the simulator's, and so is the fix: the slowdown now leaves a round for the way to each plant.

Where `--slowdown` forbids that, or the network slows later, heartbeats are the witness. Over 10 in a row that took over 2 rounds give a `no_plant` fault with the detail `slow`. It ends the quiet and nothing else:
as a pause it would have taken every promise out of `judged`. In the finder's case, which fixes the slowdown at 1, `agreement` is now `not_exercised`. The grid settles no sooner there.

The tests are `test_the_pace_leaves_a_round_for_the_way_to_a_plant`, `test_a_steady_delay_of_heartbeats_is_logged`, `test_a_steadily_slow_way_from_the_plant_is_measured` and
`test_a_slow_way_to_the_plant_ends_the_quiet_and_excuses_nothing_else`. A spread run whose round trips take over two rounds is now slowed by default.
