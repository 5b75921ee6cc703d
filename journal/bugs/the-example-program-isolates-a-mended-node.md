# The example program isolates a node whose sensor is mended

A model that tested the connectors found this, in 0.4.0 too. 12 of its 90 drawn runs with `examples/firmware/screening.c` had a false isolation, and the verdict rightly said so.

The program counted strikes for a broken sensor and for a lie together. After a repair the readings are sound while the estimate is still off, so the old strikes isolate the node at once.

It now counts them apart. A fault lingers while the node's estimate comes back, or while it reads no current or an overload. Six runs with a mended bias had three false isolations each before, and none after.

**What failed.** Counting no lie for 30 rounds after a fault: a second model showed that a dead ammeter still got its node isolated. Keeping the fault for as long as the estimate is far off: a third showed that a liar was then never isolated.

The tests are `test_the_example_isolates_no_node_whose_sensor_is_mended` and those after it.

## While the sensor is still broken

Drawn runs still had false isolations, and broke `caught` and `safe`. The program steered by its own broken sensor. At the limit to which that took it, the droop line shows no fault.
And a noisy sensor lost its mark whenever one reading was right by chance.

The program now holds its setpoint while its own readings are off the droop line. It leaves a neighbor out for 40 rounds after a miss, and marks it `faulty` after five misses with no such gap.

| 120 fresh runs with a broken sensor, in which all six nodes run it | failed before | mended | newly broken |
|---|---|---|---|
| a false isolation | 8 | 8 | 0 |
| `caught` | 35 | 21 | 0 |
| `safe` | 30 | 30 | 0 |
| `agreement` | 15 | 15 | 0 |
| `range` | 3 | 2 | 0 |

**What failed.** My first form still used each message that was right by chance. A node that holds has a false estimate even then, and `range` newly broke in 23 of 120 runs.
I laid that to a clip that I had put on the program's own estimate. Without the clip it was 21, but the clip proved needless.

**A regression.** Nodes under `average` took that false estimate in, and `range` newly broke in 6 of 30 runs with two such nodes. The program now also keeps such readings out of its estimates.

| 60 fresh runs with a broken sensor and two such nodes, some with a liar | 0.4.0 | holding | now |
|---|---|---|---|
| `range` | 22 | 38 | 14 |
| `agreement` | 15 | 18 | 12 |
| `safe` | 28 | 21 | 21 |
| `caught` | 45 | 43 | 43 |
| a false isolation | 22 | 3 | 3 |

No run newly breaks a promise against the middle column. Against 0.4.0, one breaks `caught` and one has a false isolation. Each of the five runs that I read, of the 14, has a liar, whom `average` believes.
In 60 more runs in which all nodes run the program, nothing broke. The test is `test_the_example_keeps_its_broken_readings_out_of_its_estimates`, and the xfail for a false isolation follows it.

**Open.** A liar whose sensor is broken too is only `faulty`. Each of the 8 runs that I read, of the 14 that still break `caught`, had one.

The test is `test_the_example_breaks_no_promise_over_a_broken_ammeter`. The expected failure is `test_the_example_isolates_a_liar_whose_sensor_is_broken_too`.

## Rare lies, and a deep drop of the load

Both are **open**. A liar who lies in every second, third or fourth round stays `unnoticed`, since each true message clears the count. I let the count stand until 40 rounds pass without a lie. That caught the liar, but both tests of a noisy ammeter then failed, so it is not in.

If the load falls from 0.8 to 0.08, the voltage reaches 1.10 and is outside its limits for 0.7 s. A drop from 0.5 to 0.15 breaks nothing, and one from 0.8 to 0 gave 18 false isolations.
I guessed that its voltage estimate is too slow. Five times the weight on its own reading did not end the break, nor did three times the gain on top of that.

The expected failures are `test_the_example_isolates_a_liar_who_tells_the_truth_in_between` and the next.
