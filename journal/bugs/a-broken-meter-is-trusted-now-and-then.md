# A node with a broken voltmeter was `trusted` again now and then

A model that tested the fixes saw it at a meter. I broke one meter's voltmeter in each of 400 fuzzed grids, and two sensors of a converter in 300, and found three causes.

| cause | fix |
|---|---|
| A noisy voltmeter sometimes agrees with a far end by chance, and that cleared it. | A meter knows noise by leaps back and forth that its lines do not explain, once a far end disputes it. |
| Whether the meter had moved was asked afresh in each round, so a load could undo it. | A move that has lasted stands until the two ends agree. |
| A witness's word ran out after 130 rounds if its line had fallen idle. | It stands while the node's own voltage stays. |

My first rule for noise asked for four leaps, and a converter that tripped twice beside a small `spoof` gave those. It now takes seven, while no far end is heard to leap.
The tests are `test_a_broken_meter_is_faulty_in_time_and_stays_so` and `test_a_node_stays_outvoted_when_a_witnesss_line_falls_idle`.

**Open:** a meter is `trusted` again once a heavier load lets `line_error` hide its bias. [Two worlds](../../tests/control/test_two_line_worlds.py) give every node the same samples: in the other, the line has less resistance than drawn, and the meter is mended as the load steps.
The expected failure is `test_such_a_meter_stays_faulty`.
