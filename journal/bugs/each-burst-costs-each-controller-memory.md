# Each burst of a periodic event costs each controller memory (open)

A model that tested 0.4.0 gave an open-ended run one `cut` with `period = 100`. Each controller took 171 MiB, not 4. The run has 10,000,000 rounds, each burst becomes an event of its own, and each controller holds all of its island's events.

The check of memory took no account of that, so a run could take 14 GB unasked. It now counts 1,700 bytes for each event in each controller, by the tester's figures, and names the remedy. `test_the_memory_for_bursts_is_counted` shows that.

The cause is not mended, and no mend was tried. Giving a controller only the events that touch it would not do, since the named node and its neighbors need every burst. A cycle would have to stay one object in the scenario, the weather, the malware, the plant and the judge, and stored runs number their bursts.

The expected failure is `test_what_a_controller_is_given_does_not_grow_with_the_number_of_bursts`.
