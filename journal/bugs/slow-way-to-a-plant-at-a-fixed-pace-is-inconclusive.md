# With a fixed `--slowdown`, a slow way to the plant can make a run inconclusive that should hold

**Open.** A model that tested the hosts found the bug, and this is what remains after [its first fix](slow-network-between-hosts-breaks-agreement.md). A controller on another host steers once in each round trip to its plant.
At 38 ms each way in real time that is one round in nine, and the finder's mean voltage is 0.989 in round 200, where 0.99 is due. The run names the cause. A larger `--slowdown`, or none, avoids it.

One attempt took the slow rounds out of `agreement`. It was withdrawn, since a delay of up to 10 rounds must excuse nothing.
A second [judges such a run in full](jittery-way-to-a-plant-is-called-broken.md), so it holds if its grid is right. I expected that to be enough: with every setpoint 7 rounds late, the virtual engine gave 0.995.
The live run did not. There a third of the controllers are on the plant's host, and the trial had left that out, along with the age of the samples.

The law could lift the voltage by as many rounds as it has waited. Neighbors redo each move, so that number would be the sender's word, and a liar's stride ten times as long. It was not tried: no real controller is that far from its converter.

The strict xfail is `test_the_grid_settles_in_time_behind_a_slow_way`, which has both, and gives 0.9895.
