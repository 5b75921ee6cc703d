# The virtual engine: one island at a time, in whole rounds

The target was 40 µs of CPU for each controller-round with records, the same for any size of fleet,
and the same bytes on any number of cores.

**Whole rounds, no event queue.** Controllers act once a round, so the order of arrivals within a round
is all that a finer clock would add. Delays are rounded up to rounds, in the live engine too, which lets
both use the same weather code.

**An island runs to its end on one core.** Islands share nothing, so there is no barrier, and the work in
hand fits the cache however large the fleet is. Each worker writes its island's Parquet files itself.
The price: a single island cannot use a second core, and after Ctrl-C the islands have reached different
rounds.

**Draws that nothing shifts.** Each link direction takes three draws every round, sent or not, and is
seeded afresh every 256 rounds. Adding an event then changes no other weather, which comparisons against
"the same seed without the attack" need, and a restart an hour into a run replays a few hundred rounds
of draws instead of 360,000.

Compiled, on an AMD EPYC virtual machine, with islands of 16, 5% loss and 40 ms spikes. The figure is
`cpu_seconds` from `run.json` over controllers and rounds. The machine was overloaded by other work
during the runs on several cores, which raises their cost.

| run | µs a controller-round | peak memory of a process |
|---|---|---|
| a controller that does nothing (plant, weather, store and records alone) | 1.9 | |
| 16 controllers, 6,000 rounds, one core | 11.6 | 165 MiB |
| 16 controllers, 60,000 rounds, one core | 11.9 | 166 MiB |
| 640 controllers, 500 rounds, 8 workers | 17.7 | 130 MiB |
| 10,000 controllers, 500 rounds, 8 workers | 18.1 | 156 MiB |
| `gridsieve run tarnvale --engine virtual`, 16 workers | 17.8 | |

Interpreted, the part outside the controller costs 12 µs. A run of 8 controllers and 60 rounds takes
23 ms in all, much of it in making files and folders.

**Not done.** The node calls its controller through untyped attributes, so that a test can put a broken
one in its place. Typing them would save part of those 1.9 µs, and the controller costs five times as much.
