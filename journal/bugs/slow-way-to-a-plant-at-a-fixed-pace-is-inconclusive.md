# With a fixed `--slowdown`, a slow way to the plant made a run inconclusive that should hold

A model that tested the hosts found the bug, and this is what remained after [its first fix](slow-network-between-hosts-breaks-agreement.md). A controller on another host steers once in each round trip to its plant.
At 38 ms each way in real time that is one round in nine, and the finder's mean voltage was 0.989 in round 200, where 0.99 is due.

One attempt took the slow rounds out of `agreement`. It was withdrawn, since a delay of up to 10 rounds must excuse nothing.
A second [judges such a run in full](jittery-way-to-a-plant-is-called-broken.md), so it holds if its grid is right. That was not enough.

The lift takes only a thirtieth of the mean's error in each move. A node now lifts by as many rounds as it has waited, up to half of that error. This had been put off as a new power for liars, but the message's `lift` was always the sender's word.
The share's loop cannot be hastened so, as it already takes half of its error. So the judge still doubts a wrong grid behind such a way.

The test is `test_the_grid_settles_in_time_behind_a_slow_way`.
