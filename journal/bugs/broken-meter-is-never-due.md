# A meter's broken voltmeter could stay `trusted` for good, with exit status 0

**Open.** The verdict is mended, and the controller only in part. A model that tested the controller gave a meter a voltmeter that read 0.1 too high.
No neighbor marked it, and `caught` was `not_exercised`: a meter counted as a converter at its limits, whose clock never runs.
Its rounds now count (`test_a_meter_is_at_no_limit_so_its_broken_sensor_is_due`).

A meter has no droop line, so only far ends that cannot all be liars could outvote it. I broke one meter's voltmeter in each of 567 fuzzed grids, by a bias, a drift or noise.

| the meter goes by | missed |
|---|---|
| its far ends | 392 |
| and [the nodes beyond them](two-sensor-faults-cancel.md) | 303 |
| and which end moved | 89 |

The last is a guess, so it is not signed and changes no board. In 619 runs with a liar or a broken sensor at a healthy meter's far end, its first form blamed the meter 15 times.
A stuck or forged voltage stays while a load step moves the bus. So the move must last 25 rounds, no other far end may bear it out, and a far end that repeats itself to the bit counts for nothing.
Then none did, and 1,212 fresh fuzzed scenarios with meters had no false alarm and 2 misses. A liar that hides a lasting move of its bus can still have the meter marked.
Fuzzing also showed that a sample from before a long pause passed for one that was still kept. The tests are in `tests/attacks/test_attack_meters.py`.

Most of the 89 that had a line to a node were [noise](a-broken-meter-is-trusted-now-and-then.md) or a slow drift. A drift was measured from the last agreement, which had drifted too; now it is measured from an anchor that only a load moves.
A bus's only line cannot be open, so it now counts without current as well. In 400 other runs, three in ten of them with a restart of the meter, the misses fell from 79 to 45.

| what is left | why | xfail |
|---|---|---|
| The meter has no line to a node, or several lines and no current in any. | Behind two plain buses, the fault looks like a load that has moved: `test_a_load_that_moves_between_plain_buses_shows_just_what_a_meters_bias_does` runs both. Behind one, other nodes' lines to that bus could tell, but a reading has no place for their drops. That was not built. | `test_a_meter_with_no_line_to_a_node_is_faulty` |
| The meter has restarted. | It no longer knows which end moved. I let it take the blame if its first comparison failed. That passed the case, but a healthy meter that restarted beside a `spoof` was then `faulty` for good. | `test_a_broken_meter_is_faulty_again_after_a_restart` |

A far end that is no neighbor may also be heard too late, as it signs only once in 80 rounds at rest.
