# The virtual engine: one island at a time, in whole rounds

[virtual-cost.md](virtual-cost.md) has the later account of a round, and how datagrams pass now.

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

## Why 10,000 controllers cost more each than 640

The benchmark gave 1.04 times as much in islands of 16, and 1.36 in uneven ones. I suspected the mix of island
sizes, the collector, and the fleet's size itself. `experiments/virtual_scaling.py` varies the size and the number of
busy cores apart. µs a controller-round, in three runs of 500 rounds on 32 Zen 3 cores, at 5747b91:

| fleet | islands of 16 | uneven |
|---|---|---|
| 640 on 32 cores | 25.9, 23.9, 24.4 | 23.0, 30.6, 27.4 |
| 10,000 on 32 cores | 24.4, 24.8, 24.7 | 27.2, 29.6, 29.7 |
| 32 fleets of 640 at once, a core each | 22.8, 24.3, 24.4 | 29.2, 28.8, 30.4 |
| 640 on 4 cores | 16.6, 17.4, 15.8 | 27.0, 19.2, 23.0 |
| 10,000 on 4 cores | 18.4, 18.3, 18.8 | |

**It is the number of busy cores.** The same 640 controllers cost half as much again when all cores work. An
uneven fleet of 640 has about 30 islands, so its few large ones finish on a nearly idle machine, while 10,000 keep
it full. With the machine full on both sides, the uneven ratio is 0.93 to 1.03. The mix adds scatter: an island of 48
to 64 costs half as much again as one of 4 to 11, and the mean island size that a controller of the small fleet
sees varies from 31 to 39 with the seed.

The 10% on 4 cores did not repeat when islands of both fleets shared one core at the same time: there the rounds
differed by at most 2.5%. Its cause is not known.

**One cost did grow.** That last test showed it outside `cpu_seconds`, which begins at round 0. Each starting node
walked through the whole fleet's events once for each link. With 500 rounds, the starts added 0.8 µs a
controller-round at 640 and 1.9 at 10,000. An honest node now gets only its island's events, and both add under 0.8.

**The collector** took 7% of a run at any size, and found little but ended islands, whose hosts and nodes referred to
each other. An island now frees itself, and collections are rare while it runs. Side by side on one core, an uneven
fleet went from 27.7 to 26.2 µs, and again from 26.1 to 24.6.

What is left has no hot spot: allocation takes about 12%, SipHash 5% and signatures 5%. Of a fuzz seed, the run is 91%,
the judge 8% and the generator 1%.

## Not done

The node calls its controller through untyped attributes, so that a test can put a broken
one in its place. Typing them would save part of those 1.9 µs, and the controller costs five times as much.

## Faults, exactly

On both engines a datagram arrives in the next round, plus its delay rounded up. It waits at its sender, so a crash or cut loses it. An `old` disk is as it was
after its first commit, and a `damaged` one has about half of its records spoiled. The virtual engine skips only those checks of tags and signatures whose outcome it knows.
