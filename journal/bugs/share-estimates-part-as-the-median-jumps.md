# Share estimates part by a little over 0.005 when the board's median jumps

The fuzzer and the search found it, on thin boards and under liars that move the median. The jump reaches the nodes in different rounds.

**Open.** I eased the aim, within a band around the median. Of 111 marginal runs, 14 have estimates apart; a band of 0.04 at 0.12 a round left 8, and 0.03 at 0.15 left 9.
Both broke `three-full-disks-on-a-thin-board`, and the first two more kept cases, so neither is kept. The kept attack in which a liar withholds an order now holds, though no rule was aimed at it.

The expected failure is `test_stealth_beside_a_drifting_sensor_a_full_disk_and_a_crash`, on two seeds.
