# Each burst of a periodic event costs each controller memory

**Mended for controllers. The launcher, the plant and the judge still hold each burst once.**

A model that tested 0.4.0 gave an open-ended run one `cut` with `period = 100`. Each controller took 171 MiB, not 4. The run has 10,000,000 rounds, each burst becomes an event of its own, and each controller held all of its island's events. Each restart read and scheduled them all again.

**Fix.** A kit keeps the first and the last of a row of evenly spaced, equal events, and a `Repeat` for those between them. Every 200 rounds the node makes the bursts that have come near, and forgets those that are over.
The rows are found in the list of events, and not taken from the `period`, since a stored `scenario.toml` lists its bursts. So no format changed, and each burst keeps its number.

One run each of that case with 8 controllers, in strict time on four cores of a busy machine:

| | before | after |
|---|---|---|
| a controller's own memory | 157 to 221 MiB | 6 MiB |
| a restart came late by | 24 rounds | 1 round |
| the run's start | 21 s | 14 s |
| the launcher's memory | 237 MiB | 301 MiB |
| the judge's, and the plant's | 212 and 150 MiB | 221 and 150 MiB |

Giving a controller only the events that touch it would not do, since the named node and its neighbors need every burst.

The tests are in `tests/engine/test_repeats.py`. One draws cycles, crashes and pauses from a seed, and compares the checksum of every datagram with those of nodes that had all bursts at hand.

**What stays.**

- The scenario itself lists every burst, so the start of a run, its plant and its judge grow with them. So does a fork server, for a `crash` or a `pause`. A cycle would have to stay one object in all of these. The expected failure is `test_what_the_launcher_holds_does_not_grow_with_the_number_of_bursts`.
- A node with a user's attack gets every event, since each burst of such an attack is an instance that watches from the start. The check of memory counts that, at 1,700 bytes for an event.
- A liar keeps three numbers for each burst that it has told.

A model that tested this found that two taps on one link changed their order in a cycle's last burst, since ties went by when a node had made each. They now go by the events' numbers. The test is `test_the_end_of_a_cycle_does_not_change_the_order_of_two_taps`.
